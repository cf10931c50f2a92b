//! An SVG plot of latency against time.

use super::timing::{Delivery, Spread, between};
use crate::record::Fault;
use crate::{Micros, SECOND_US};

const LEFT: f64 = 70.0;
const TOP: f64 = 50.0;
const WIDTH: f64 = 800.0;
const HEIGHT: f64 = 280.0;
const DECADES: [&str; 7] = ["0.1 ms", "1 ms", "10 ms", "100 ms", "1 s", "10 s", "≥ 100 s"];
const COLOURS: [&str; 4] = ["#0072b2", "#d55e00", "#009e73", "#cc79a7"];
const BUCKET_US: Micros = SECOND_US / 4;

/// Plots, for each named series, the p99 of the messages due in each quarter second. Faults are shaded.
pub fn svg(series: &[(&'static str, &[Delivery])], faults: &[Fault], until_us: Micros) -> String {
    let x = |at_us: Micros| LEFT + WIDTH * at_us as f64 / until_us as f64;
    let steps = (DECADES.len() - 1) as f64;
    let y = |ms: f64| TOP + HEIGHT * (1.0 - ((ms.log10() + 1.0) / steps).clamp(0.0, 1.0));
    let text = |x: f64, y: f64, style: &str, words: &str| {
        format!(r#"<text x="{x:.1}" y="{y:.1}" {style}>{words}</text>"#)
    };
    let mut parts = vec![
        r#"<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 900 380" font-family="sans-serif" font-size="13">"#.into(),
        r#"<rect width="900" height="380" fill="white"/>"#.into(),
        text(LEFT, 18.0, r#"font-weight="bold""#, "p99 of the messages due in each quarter second"),
    ];
    for fault in faults {
        let (left, width) = (x(fault.from_us), x(fault.until_us) - x(fault.from_us));
        parts.push(format!(r##"<rect x="{left:.1}" y="{TOP}" width="{width:.1}" height="{HEIGHT}" fill="#f3e9dc"/>"##));
        parts.push(text(left + 4.0, TOP + 16.0, "", &format!("{:?} of a node", fault.kind)));
    }
    for (decade, label) in (-1..).zip(DECADES) {
        let at = y(10f64.powi(decade));
        parts.push(format!(r##"<path d="M{LEFT} {at:.1}h{WIDTH}" stroke="#ccc"/>"##));
        parts.push(text(LEFT - 6.0, at + 4.0, r#"text-anchor="end""#, label));
    }
    let secs = until_us / SECOND_US;
    for second in (0..=secs).step_by((secs as usize).div_ceil(50).max(1) * 5) {
        parts.push(text(
            x(second * SECOND_US),
            TOP + HEIGHT + 20.0,
            r#"text-anchor="middle""#,
            &format!("{second} s"),
        ));
    }
    for (nth, (&(name, deliveries), colour)) in series.iter().zip(COLOURS).enumerate() {
        let points = (0..until_us).step_by(BUCKET_US as usize).filter_map(|from_us| {
            let spread = Spread::of(
                between(deliveries, from_us, from_us + BUCKET_US).iter().map(|d| d.took_us),
            );
            (spread.count > 0)
                .then(|| format!("{:.1},{:.1}", x(from_us + BUCKET_US / 2), y(spread.p99_ms)))
        });
        let points = points.collect::<Vec<_>>().join(" ");
        parts.push(format!(
            r#"<polyline points="{points}" fill="none" stroke="{colour}" stroke-width="1.5"/>"#
        ));
        parts.push(text(
            LEFT + 270.0 * nth as f64,
            38.0,
            &format!(r#"fill="{colour}""#),
            &format!("— {name}"),
        ));
    }
    parts.join("\n") + "\n</svg>\n"
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_land_on_their_decades_and_infinity_at_the_top() {
        let at = |due_us, took_us| Delivery { message: 0, due_us, took_us, hot: false };
        let plot = svg(
            &[("a", &[at(0, 100), at(250_000, 100_000), at(750_000, crate::NEVER)])],
            &[],
            SECOND_US,
        );
        assert!(plot.contains(r#"points="170.0,330.0 370.0,190.0 770.0,50.0""#), "{plot}");
    }
}
