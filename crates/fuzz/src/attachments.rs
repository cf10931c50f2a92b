//! What a message says of its file, whom it mentions, and the images that a device takes locations out of.

use lanternpost_client::{
    Attachment, FileInfo, Secret, StoredFile, image_type, is_video, mentions, remove_location,
};
use lanternpost_crypto::{FileKey, Hash};

/// Any name that is accepted is harmless, and only an image or a video is changed.
pub fn check(input: &[u8]) -> bool {
    let text = String::from_utf8_lossy(input);
    assert!(!mentions(&text, "bo") || text.to_ascii_lowercase().contains("bo"));
    let mut clean = input.to_vec();
    let is_kept = remove_location(&mut clean).is_ok() && clean == input;
    assert!(is_kept || image_type(input).is_some() || is_video(input));
    let Some(attachment) = Attachment::decode(input) else { return clean != input };
    let name = &attachment.info.name;
    assert!(!name.is_empty() && !name.starts_with('.') && !name.contains(['/', '\n', '\x1b']));
    assert!(attachment.encode().and_then(|it| Attachment::decode(&it)) == Some(attachment));
    true
}

/// An attachment, an image of each kind, and a video.
pub fn seeds() -> Vec<Vec<u8>> {
    let (key, hashes) = (FileKey(Secret::from_bytes([1; 32])), vec![Hash::default()]);
    let attachment = Attachment {
        file: StoredFile { id: Default::default(), key, bytes: 9, hashes },
        info: FileInfo {
            name: "a.png".into(),
            media_type: "image/png".into(),
            pixels: Some((3, 2)),
        },
        caption: "look".into(),
        reply_to: None,
        thumbnail: vec![1, 2].into(),
    };
    let images: [&[u8]; 6] = [
        include_bytes!("../../client/tests/images/place.heic"),
        include_bytes!("../../client/tests/images/place.jpg"),
        include_bytes!("../../client/tests/images/place.mp4"),
        include_bytes!("../../client/tests/images/place.png"),
        include_bytes!("../../client/tests/images/place.tif"),
        include_bytes!("../../client/tests/images/place.webp"),
    ];
    images.into_iter().map(Vec::from).chain(attachment.encode()).collect()
}
