//! Small copies of images. A page makes its own, since a browser has the decoders already.

use std::io::Cursor;

use image::codecs::jpeg::JpegEncoder;
use image::metadata::Orientation;
use image::{DynamicImage, ImageDecoder, ImageReader, Rgba, RgbaImage, imageops};
use lanternpost_client::Attachment;

const SIDE_PIXELS: u32 = 320;
/// Enough to decode a photo of 50 megapixels.
const MAX_DECODED_BYTES: u64 = 160 << 20;

/// An image's width and height as it is shown, and its thumbnail. `None` if it can't be decoded.
pub(super) fn of(image: &[u8]) -> Option<((u32, u32), Vec<u8>)> {
    scaled(image, Attachment::MAX_THUMBNAIL_BYTES, |whole| {
        let side = SIDE_PIXELS.min(whole.width().max(whole.height()));
        whole.thumbnail(side, side)
    })
}

/// The same for any small copy. It has only pixels, and nothing else that the file held.
pub(super) fn scaled(
    image: &[u8],
    max_bytes: usize,
    scale: fn(DynamicImage) -> DynamicImage,
) -> Option<((u32, u32), Vec<u8>)> {
    let reader = ImageReader::new(Cursor::new(image)).with_guessed_format().ok()?;
    let mut decoder =
        reader.into_decoder().ok().filter(|it| it.total_bytes() <= MAX_DECODED_BYTES)?;
    let (width, height) = decoder.dimensions();
    let orientation = orientation(image, &mut decoder).unwrap_or(Orientation::NoTransforms);
    let mut small = scale(DynamicImage::from_decoder(decoder).ok()?);
    small.apply_orientation(orientation);
    let pixels = if orientation.to_exif() > 4 { (height, width) } else { (width, height) };

    let mut opaque = RgbaImage::from_pixel(small.width(), small.height(), Rgba([u8::MAX; 4]));
    imageops::overlay(&mut opaque, &small.into_rgba8(), 0, 0);
    [70, 45, 20, 5].into_iter().find_map(|quality| {
        let mut jpeg = Vec::new();
        JpegEncoder::new_with_quality(&mut jpeg, quality).encode_image(&opaque).ok()?;
        (jpeg.len() <= max_bytes).then_some((pixels, jpeg))
    })
}

fn orientation(image: &[u8], decoder: &mut impl ImageDecoder) -> Option<Orientation> {
    let Ok(mut webp) = image_webp::WebPDecoder::new(Cursor::new(image)) else {
        return decoder.orientation().ok();
    };
    // `image` gives this decoder no limit, so it would allocate whatever length a chunk claims.
    webp.set_memory_limit(image.len());
    Orientation::from_exif_chunk(&webp.exif_metadata().ok()??)
}
