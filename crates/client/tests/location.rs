//! The images are gradients from ImageMagick. ExifTool gave each a position, the place Hiddenville
//! and the camera Pinhole, and turned it on its side.

use lanternpost_client::{VideoSpan, image_type, remove_location, remove_video_location};

fn has(file: &[u8], part: &[u8]) -> bool {
    file.windows(part.len()).any(|it| it == part)
}

/// Whether it has 48 degrees and 51 minutes, as fractions in either byte order or as text, or the place's name.
fn tells_place(file: &[u8]) -> bool {
    let fractions =
        [u32::to_be_bytes, u32::to_le_bytes].map(|order| [48, 1, 51, 1].map(order).concat());
    fractions.iter().any(|it| has(file, it)) || has(file, b"48,51") || has(file, b"Hiddenville")
}

fn image(ending: &str) -> Vec<u8> {
    std::fs::read(format!("tests/images/place.{ending}")).expect("it is there")
}

#[test]
fn every_kind_of_image_loses_its_place_and_keeps_the_rest() {
    for ending in ["heic", "jpg", "png", "tif", "webp"] {
        let mut file = image(ending);
        assert!(tells_place(&file) && image_type(&file).is_some(), "{ending}");
        remove_location(&mut file).unwrap();
        assert!(!tells_place(&file) && has(&file, b"Pinhole"), "{ending}");
    }
}

#[test]
fn so_do_the_images_and_the_video_that_follow_the_first() {
    let mut file = [image("jpg"), image("jpg"), android_video(b"+48.8584+002.2945/")].concat();
    remove_location(&mut file).unwrap();
    assert!(
        !tells_place(&file)
            && !has(&file, b"8584")
            && !has(&file, b"2945")
            && has(&file, b"frames")
    );
}

#[test]
fn an_archive_that_holds_an_image_stays_as_it_is() {
    let archive = [b"PK\x03\x04".to_vec(), image("jpg")].concat();
    let mut file = archive.clone();
    remove_location(&mut file).unwrap();
    assert_eq!(file, archive);
}

fn boxed(kind: &[u8; 4], body: &[u8]) -> Vec<u8> {
    [&(8 + body.len() as u32).to_be_bytes(), kind, body].concat()
}

fn video(media: &[u8], records: &[u8]) -> Vec<u8> {
    [boxed(b"ftyp", b"isom"), boxed(b"mdat", media), boxed(b"moov", records)].concat()
}

fn android_video(position: &[u8]) -> Vec<u8> {
    video(b"frames", &boxed(b"udta", &boxed(b"\xa9xyz", &[b"\0\x12\x15\xc7", position].concat())))
}

/// A TIFF with a page for each tag and its value.
fn tiff(pages: &[(u16, &[u8])]) -> Vec<u8> {
    let mut file = b"MM\0*".to_vec();
    for (tag, value) in pages {
        let (at, length) = (file.len() as u32 + 4, value.len() as u32);
        file.extend(
            [&(at + length).to_be_bytes(), *value, &[0, 1], &tag.to_be_bytes(), &[0, 1]].concat(),
        );
        file.extend([length, at].map(u32::to_be_bytes).concat());
    }
    [file, vec![0; 4]].concat()
}

fn cleaned(mut file: Vec<u8>) -> Vec<u8> {
    remove_location(&mut file).expect("it can be cleaned");
    file
}

#[test]
fn a_video_loses_its_position_however_that_is_written() {
    let xmp = boxed(b"uuid", b"0123456789abcdef<exif:GPSLatitude>48.8584N</exif:GPSLatitude>");
    let forms: [&[u8]; 3] =
        [b"+48.8584+2.2945/", b"+1.8584-74.0445", b"+48.8584+002.2+035CRSWGS_84/"];
    for file in forms.map(android_video).into_iter().chain([video(b"frames", &xmp), image("mp4")]) {
        assert!(has(&file, b"8584") && !has(&cleaned(file), b"8584"));
    }
}

#[test]
fn a_place_goes_from_the_rarer_records_too() {
    let wide: Vec<u8> =
        "photoshop:City='Hiddenville'".encode_utf16().flat_map(u16::to_be_bytes).collect();
    let segment =
        [b"\xff\xd8\xff\xe1\0\x57http://ns.adobe.com/xap/1.0/\0", &wide[..], b"\xff\xd9"].concat();
    let trailer =
        [&image("jpg")[..], b"AXS!\0\x01\0\x01IPTC\x1c\x02\x5a\0\x0bHiddenville"].concat();
    let text = b"\x89PNG\r\n\x1a\n\0\0\0\x1atEXtphotoshop:City\0Hiddenville\0\0\0\0".to_vec();
    let photoshop = tiff(&[(34377, b"8BIM\x04\x04Hiddenville")]);
    let second_page = tiff(&[(271, b"Pinhole"), (33723, b"Hiddenville")]);
    let shot = tiff(&[(700, b"<rdf:RDF xmpDM:shotLocation='Hiddenville'/>")]);
    let gif = b"GIF89a\0\0\0\0\0\0\0!\xff\x0bMGK8BIM0000\x0bHiddenville\0;".to_vec();
    for (index, file) in
        [shot, gif, segment, trailer, text, photoshop, second_page].into_iter().enumerate()
    {
        let narrow: Vec<u8> = cleaned(file).into_iter().filter(|it| *it != 0).collect();
        assert!(!tells_place(&narrow), "{index}");
    }
}

#[test]
fn pixels_that_spell_a_record_stay_as_they_are() {
    let pixels = [&b"+48.8584+002.2945/"[..], &image("tif")].concat();
    for file in [tiff(&[(65000, &pixels)]), video(&pixels, b"")] {
        assert!(cleaned(file.clone()) == file);
    }
}

#[test]
fn a_file_that_cannot_be_cleaned_is_refused() {
    let track = |description: Vec<u8>| {
        let table = boxed(b"stsd", &[&[0, 0, 0, 0, 0, 0, 0, 1], &description[..]].concat());
        let parents = [b"stbl", b"minf", b"mdia", b"trak"];
        video(b"", &parents.iter().fold(table, |inside, kind| boxed(kind, &inside)))
    };
    let apple = |key: &str| track(boxed(b"mebx", format!("com.apple.quicktime.{key}").as_bytes()));
    assert!(cleaned(apple("video-orientation")) == apple("video-orientation"));
    let nested = (0..99).fold(Vec::new(), |inside, _| boxed(b"udta", &inside));
    for mut file in [
        track(boxed(b"gpmd", &[0; 8])),
        apple("location.ISO6709"),
        video(b"", &nested),
        image("heic")[..99].to_vec(),
    ] {
        assert!(
            remove_location(&mut file).is_err_and(|it| it.to_string().contains("--keep-location"))
        );
    }
}

#[test]
fn a_video_is_cleaned_alike_whole_and_by_spans() {
    let open_ended = [&image("mp4")[..], b"\0\0\0\0mdat", &image("jpg")].concat();
    for file in [image("mp4"), android_video(b"+48.8584+2.2945/"), open_ended] {
        for window in [16, 40, 900, 2000, 9999] {
            let (mut by_spans, mut at) = (file.clone(), 0);
            while at < file.len() {
                let span =
                    VideoSpan::first(&file[at..file.len().min(at + window)], file.len() - at);
                if span.has_records {
                    remove_video_location(&mut by_spans[at..at + span.bytes]).unwrap();
                }
                at += span.bytes;
            }
            assert!(by_spans != file && by_spans == cleaned(file.clone()), "{window}");
        }
    }
}

#[test]
fn a_span_takes_all_the_whole_fragments_that_it_is_shown() {
    let video = b"\0\0\0\x08moof\0\0\0\x0cmdat1234".repeat(100);
    assert_eq!(VideoSpan::first(&video[..998], video.len()).bytes, 988);
}

#[test]
fn no_cut_or_damaged_byte_makes_cleaning_panic_or_fail_without_a_reason() {
    for whole in ["heic", "jpg", "mp4", "png", "tif", "webp"].map(image) {
        for (at, byte) in (0..whole.len()).flat_map(|at| [(at, 0), (at, 1), (at, 0xff)]) {
            let mut file = whole.clone();
            file[at] = byte;
            for result in [remove_location(&mut whole[..at].to_vec()), remove_location(&mut file)] {
                assert!(result.err().is_none_or(|it| it.to_string().contains("damaged")));
            }
        }
    }
}

/// A video with one track, whose samples are `media` and of the kind `format`.
fn video_with_track(format: &[u8; 4], description: &[u8], media: &[u8]) -> Vec<u8> {
    let table =
        boxed(b"stsd", &[&[0, 0, 0, 0, 0, 0, 0, 1], &boxed(format, description)[..]].concat());
    let parents = [b"stbl", b"minf", b"mdia", b"trak"];
    video(media, &parents.iter().fold(table, |inside, kind| boxed(kind, &inside)))
}

fn assert_is_cleaned_or_refused(mut file: Vec<u8>) {
    let is_refused = remove_location(&mut file).is_err();
    assert!(is_refused || !(tells_place(&file) || has(&file, b"8584")), "the place is sent");
}

#[test]
fn no_place_is_sent_in_a_videos_subtitles() {
    let sample = b"\0\x27[latitude: 48.8584] [longitude: 2.2945]";
    assert_is_cleaned_or_refused(video_with_track(b"tx3g", &[0; 8], sample));
}

#[test]
fn no_place_is_sent_in_the_frames_of_motion_jpeg() {
    assert_is_cleaned_or_refused(video_with_track(b"jpeg", &[0; 8], &image("jpg").repeat(2)));
    assert_is_cleaned_or_refused(mpeg_4_video(0x6c, &image("jpg").repeat(2)));
}

fn mpeg_4_video(codec: u8, media: &[u8]) -> Vec<u8> {
    let stream = [&b"\0\0\0\0\x03\x80\x80\x80\x09\0\x01\0\x04\x80\x80\x80\x01"[..], &[codec]];
    video_with_track(b"mp4v", &[vec![0; 78], boxed(b"esds", &stream.concat())].concat(), media)
}

#[test]
fn a_video_in_mpeg_4s_own_codec_is_sent() {
    remove_location(&mut mpeg_4_video(0x20, b"frames")).unwrap();
}

/// A file with one track of `handler`'s kind, that track's description, and `tag` in its list.
fn tagged(handler: &[u8; 4], format: &[u8; 4], tag: &[u8; 4]) -> Vec<u8> {
    let table = boxed(b"stsd", &[&[0; 8], &boxed(format, &[0; 8])[..]].concat());
    let handler = boxed(b"hdlr", &[&[0; 8], &handler[..]].concat());
    let media = boxed(b"mdia", &[handler, boxed(b"minf", &boxed(b"stbl", &table))].concat());
    let tag = boxed(tag, &boxed(b"data", b"\0\0\0\x01\0\0\0\0Latitude 48.8584"));
    let tags = boxed(b"meta", &[vec![0; 4], boxed(b"ilst", &tag)].concat());
    video(b"media", &[boxed(b"trak", &media), boxed(b"udta", &tags)].concat())
}

#[test]
fn a_track_of_data_is_refused_unless_it_is_known_to_hold_no_place() {
    let is_sent = |format, name: &[u8]| {
        let table = boxed(b"stsd", &[&[0; 8], &boxed(format, name)[..]].concat());
        let handler = boxed(b"hdlr", b"\0\0\0\0\0\0\0\0meta");
        let media = [handler, boxed(b"minf", &boxed(b"stbl", &table))].concat();
        remove_location(&mut video(b"samples", &boxed(b"trak", &boxed(b"mdia", &media)))).is_ok()
    };
    assert!(!is_sent(b"mett", b"application/octet-stream;type=com.parrot.videometadata3\0"));
    assert!(!is_sent(b"abcd", b""));
    assert!(is_sent(b"mett", b"application/meta\0") && is_sent(b"mebx", b"video-orientation"));
}

#[test]
fn a_dashcams_log_goes_from_any_box() {
    let log = b"$GPRMC,123519.00,A,48.8584,N";
    for (kind, body) in [(b"free", &log[..]), (b"udat", log), (b"gps0", b"\x018584")] {
        assert!(!has(&cleaned([video(b"frames", b""), boxed(kind, body)].concat()), b"8584"));
    }
}

#[test]
fn peoples_own_words_are_no_place() {
    let text = b"GIF89a format\n\nIt has no field for a latitude.\n".to_vec();
    let thanks = video(b"media", &boxed(b"udta", &boxed(b"note", b"Gratitude")));
    for file in [tagged(b"soun", b"text", b"\xa9nam"), thanks, text] {
        assert_eq!(cleaned(file.clone()), file);
    }
}

#[test]
fn a_videos_title_and_a_voice_memos_position_are_cleaned() {
    for file in [tagged(b"vide", b"avc1", b"\xa9nam"), tagged(b"soun", b"mp4a", b"\xa9xyz")] {
        assert!(!has(&cleaned(file), b"8584"));
    }
}

#[test]
fn a_photo_that_loses_its_place_keeps_its_gain_map() {
    let record = |attributes: &str, elements: &str| {
        format!(
            "<?xpacket begin='\u{feff}'?><x:xmpmeta><rdf:RDF><rdf:Description hdrgm:Version='1.0' \
             tiff:Orientation='6' {attributes}>{elements}<Container:Directory>\
             <Container:Item Item:Semantic='GainMap'/></Container:Directory></rdf:Description>\
             </rdf:RDF></x:xmpmeta><?xpacket end='w'?>"
        )
    };
    let containers: [fn(&str) -> Vec<u8>; 3] = [
        |xmp| tiff(&[(700, xmp.as_bytes())]),
        |xmp| {
            let body = [b"http://ns.adobe.com/xap/1.0/\0", xmp.as_bytes()].concat();
            let length = (body.len() as u16 + 2).to_be_bytes();
            [b"\xff\xd8\xff\xe1", &length[..], &body, b"\xff\xd9"].concat()
        },
        |xmp| {
            let chunk = [b"iTXtXML:com.adobe.xmp\0\0\0\0\0", xmp.as_bytes()].concat();
            let numbers = [chunk.len() as u32 - 4, crc32fast::hash(&chunk)].map(u32::to_be_bytes);
            [b"\x89PNG\r\n\x1a\n", &numbers[0][..], &chunk, &numbers[1]].concat()
        },
    ];
    let blank = |text: &str| " ".repeat(text.len());
    for contain in containers {
        let harmless =
            contain(&record("maker:Mode='night' photoshop:Headline='Relocation party'", ""));
        assert!(cleaned(harmless.clone()) == harmless);
        for (attributes, elements) in [
            ("photoshop:City='Hiddenville'", ""),
            ("exif:GPSLatitude='48,51N' drone:TargetLat='48,51'", "<!-- Hiddenville -->"),
            (
                "",
                "<Iptc4xmpExt:LocationShown><rdf:li>Hiddenville</rdf:li></Iptc4xmpExt:LocationShown>",
            ),
            ("", "<dc:source>GPS 48,51</dc:source>"),
            ("", "<dc:subject><rdf:li>geo:lat=48.8584</rdf:li></dc:subject>"),
            ("lr:hierarchicalSubject='Location|Hiddenville'", ""),
            ("photoshop:City='Hiddenville'", "<dc:title>Hiddenville, 48.8584</dc:title>"),
        ] {
            let expected = contain(&record(&blank(attributes), &blank(elements)));
            assert!(
                cleaned(contain(&record(attributes, elements))) == expected,
                "{attributes}{elements}"
            );
        }
    }
}
