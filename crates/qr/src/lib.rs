//! QR codes. The page loads this as a module of its own, and only when it shows or scans one.

use qrcode::render::unicode::Dense1x2;
use qrcode::{Color, EcLevel, QrCode};
#[cfg(target_family = "wasm")]
use wasm_bindgen::prelude::wasm_bindgen;

/// A screen gets no scratches, so the lowest level of correction keeps the code coarse.
fn encode(text: &str) -> Option<QrCode> {
    QrCode::with_error_correction_level(text, EcLevel::L).ok()
}

/// The code's square, row by row and with no margin: 1 is dark. `None` if the text is too long.
#[cfg_attr(target_family = "wasm", wasm_bindgen)]
pub fn draw(text: &str) -> Option<Vec<u8>> {
    Some(encode(text)?.into_colors().into_iter().map(|it| (it == Color::Dark).into()).collect())
}

/// The code as lines for a terminal, black on white whatever its own colours are.
pub fn for_terminal(text: &str) -> Option<String> {
    let drawn = encode(text)?.render::<Dense1x2>().build();
    Some(drawn.lines().map(|line| format!("\x1b[38;5;16;48;5;231m{line}\x1b[0m\n")).collect())
}

/// The text of a code in a picture of RGBA pixels, if there is one.
#[cfg_attr(target_family = "wasm", wasm_bindgen)]
pub fn read(pixels: &[u8], width: usize) -> Option<String> {
    let height = (pixels.len() / 4).checked_div(width).filter(|it| *it > 0)?;
    // Green is most of what an eye or a camera sees as brightness.
    let green = |x, y| pixels[4 * (y * width + x) + 1];
    let grids = &mut rqrr::PreparedImage::prepare_from_greyscale(width, height, green);
    grids.detect_grids().iter().find_map(|grid| Some(grid.decode().ok()?.1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_code_is_read_back_from_a_dim_and_tilted_picture() {
        let link = format!("https://chat.example.org/#key={}", "Bq-7".repeat(75));
        for text in ["0abcd-efghj-kmnpqr-stvwx-yz012", &link] {
            let (code, width) = (draw(text).unwrap(), 720);
            let side = code.len().isqrt() as f64;
            let pixel = |at: usize| {
                let [x, y] = [at % width, at / width].map(|it| it as f64 / width as f64 - 0.5);
                let [x, y] = [x + y / 5.0, y - x / 5.0].map(|it| (it * 1.6 + 0.5) * side);
                let is_in = [x, y].iter().all(|it| (0.0..side).contains(it));
                [if is_in && code[y as usize * side as usize + x as usize] == 1 { 50 } else { 140 };
                    4]
            };
            let picture = Vec::from_iter((0..width * width).flat_map(pixel));
            assert_eq!(read(&picture, width).as_deref(), Some(text));
        }
    }

    #[test]
    fn what_is_no_code_gives_none() {
        assert_eq!([read(&[], 0), read(&[0; 7], 9), read(&[200; 40_000], 100)], [None, None, None]);
        assert_eq!(draw(&"x".repeat(4000)), None);
    }
}
