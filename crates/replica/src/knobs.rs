//! Switches for experiments.
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

static KNOBS: [AtomicU64; 26] = [const { AtomicU64::new(0) }; 26];

/// The switch with this letter.
pub fn get(name: char) -> u64 {
    KNOBS[name as usize - 'a' as usize].load(Relaxed)
}

/// Follows the file that `LP_KNOBS` names, which reads as `a1,b500`.
pub fn follow() {
    let Some(path) = std::env::var_os("LP_KNOBS") else { return };
    std::thread::spawn(move || {
        loop {
            let (text, mut all) = (std::fs::read_to_string(&path).unwrap_or_default(), [0; 26]);
            for it in text.split(',').filter(|it| !it.is_empty()) {
                all[usize::from(it.as_bytes()[0] - b'a')] = it[1..].parse().unwrap_or(1);
            }
            KNOBS.iter().zip(all).for_each(|(knob, value)| knob.store(value, Relaxed));
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
    });
}
