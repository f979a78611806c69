//! The series of round numbers that `$bucketAuto` can put its boundaries on.

use crate::{
    Error, Result,
    value::{Decimal, Number},
    work,
};

pub(super) enum Granularity {
    PowersOfTwo,
    /// One decade of a series of preferred numbers.
    Preferred(Vec<u16>),
}

/// Renard's numbers, from ISO 3. Each coarser series is every other one of the next.
const R80: [u16; 80] = [
    100, 103, 106, 109, 112, 115, 118, 122, 125, 128, 132, 136, 140, 145, 150, 155, 160, 165, 170, 175, 180, 185, 190,
    195, 200, 206, 212, 218, 224, 230, 236, 243, 250, 258, 265, 272, 280, 290, 300, 307, 315, 325, 335, 345, 355, 365,
    375, 387, 400, 412, 425, 437, 450, 462, 475, 487, 500, 515, 530, 545, 560, 580, 600, 615, 630, 650, 670, 690, 710,
    730, 750, 775, 800, 825, 850, 875, 900, 925, 950, 975,
];
/// From IEC 60063, likewise.
const E24: [u16; 24] = [10, 11, 12, 13, 15, 16, 18, 20, 22, 24, 27, 30, 33, 36, 39, 43, 47, 51, 56, 62, 68, 75, 82, 91];

impl Granularity {
    pub(super) fn named(name: &str) -> Option<Self> {
        let every = |series: &'static [u16], step| series.iter().copied().step_by(step);
        let e192 = |step| {
            let number =
                |n: u8| if n == 185 { 920 } else { (100.0 * 10_f64.powf(f64::from(n) / 192.0)).round() as u16 };
            (0..192).step_by(step).map(number).collect()
        };
        Some(Self::Preferred(match name {
            "POWERSOF2" => return Some(Self::PowersOfTwo),
            "1-2-5" => vec![10, 20, 50],
            "R5" => every(&R80, 16).map(|number| number / 10).collect(),
            "R10" => every(&R80, 8).collect(),
            "R20" => every(&R80, 4).collect(),
            // MongoDB departs from the standard in these two, and reports must keep their boundaries.
            "R40" => every(&R80, 2).filter(|number| *number != 335).collect(),
            "R80" => every(&R80[1..], 2).map(|number| if number == 580 { 575 } else { number }).collect(),
            "E6" => every(&E24, 4).collect(),
            "E12" => every(&E24, 2).collect(),
            "E24" => E24.into(),
            "E48" => e192(4),
            "E96" => e192(2),
            "E192" => e192(1),
            _ => return None,
        }))
    }

    /// The least of the series that is greater. Zero and infinity stay as they are, as in `below`.
    pub(super) fn above(&self, number: Number) -> Result<Number> {
        Ok(self.around(number)?.into_iter().find(|near| near.compare(number).is_gt()).unwrap_or(number))
    }

    pub(super) fn below(&self, number: Number) -> Result<Number> {
        Ok(self.around(number)?.into_iter().rfind(|near| near.compare(number).is_lt()).unwrap_or(number))
    }

    /// Some of the series on either side of a number, in order.
    fn around(&self, number: Number) -> Result<Vec<Number>> {
        let double = number.to_double();
        if number.is_zero() || number.compare(Number::Double(f64::INFINITY)).is_eq() {
            return Ok(Vec::new());
        }
        if !(1e-300..1e305).contains(&double) {
            return Err(Error::unsupported("a 'granularity' for numbers below 1e-300 or above 1e305"));
        }
        let Self::Preferred(series) = self else {
            let exponent = double.log2().floor() as i32;
            return Ok((exponent - 2..=exponent + 2).map(|exponent| power_of_two(exponent, number)).collect());
        };
        let exponent = (double / f64::from(series[0])).log10().floor() as i32;
        let decade = |exponent| {
            let scale = power_of_ten(exponent, number);
            series.iter().map(move |&base| Number::Double(base.into()).times(scale))
        };
        work::charge(series.len() * work::STEP_WORK);
        Ok((exponent - 1..=exponent + 1).flat_map(decade).collect())
    }
}

fn power_of_two(exponent: i32, like: Number) -> Number {
    match exponent {
        _ if like.is_decimal() => Number::Decimal(Decimal::from_double_exactly(2_f64.powi(exponent))),
        0..63 => Number::narrowest(1 << exponent),
        _ => Number::Double(2_f64.powi(exponent)),
    }
}

/// A double is reached a factor at a time, which gives the last digits that MongoDB's boundaries have.
fn power_of_ten(exponent: i32, like: Number) -> Number {
    work::charge(4 * exponent.unsigned_abs() as usize);
    let stepped = || (0..exponent.abs()).fold(1.0, |power, _| if exponent < 0 { power / 10.0 } else { power * 10.0 });
    let decimal = like.is_decimal().then(|| Decimal::parse(&format!("1E{exponent}"))).flatten();
    decimal.map_or_else(|| Number::Double(stepped()), Number::Decimal)
}
