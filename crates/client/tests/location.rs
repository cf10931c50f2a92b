//! The images are gradients from ImageMagick. ExifTool gave each a position, the place Hiddenville
//! and the camera Pinhole, and turned it on its side.

use lanternpost_client::{image_type, remove_location};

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
        remove_location(&mut file);
        assert!(!tells_place(&file) && has(&file, b"Pinhole"), "{ending}");
    }
}

#[test]
fn so_do_the_images_and_the_video_that_follow_the_first() {
    let video = b"\xa9xyz\0\x12\x15\xc7+48.8584+002.2945/";
    let mut file = [image("jpg"), image("jpg"), video.to_vec()].concat();
    remove_location(&mut file);
    assert!(!tells_place(&file) && file.ends_with(b"+00.0000+000.0000/"));
}

#[test]
fn an_archive_that_holds_an_image_stays_as_it_is() {
    let archive = [b"PK\x03\x04".to_vec(), image("jpg")].concat();
    let mut file = archive.clone();
    remove_location(&mut file);
    assert_eq!(file, archive);
}
