//! The aggregates of two variables: `corr`, `covar_pop`, `regr_slope` and their kin.

use serde::{Deserialize, Serialize};

use crate::{Result, float};

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Regression {
    Count,
    MeanOfX,
    MeanOfY,
    SquaresOfX,
    SquaresOfY,
    Products,
    Covariance { sample: bool },
    Correlation,
    Determination,
    Slope,
    Intercept,
}

/// The sums of the values, and of the products of their distances from the means.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Sums {
    x: f64,
    y: f64,
    xx: f64,
    yy: f64,
    xy: f64,
}

impl Sums {
    pub fn add(&mut self, rows_before: f64, x: f64, y: f64) -> Result<()> {
        (self.x, self.y) = (float::add(self.x, x)?, float::add(self.y, y)?);
        let rows = rows_before + 1.0;
        let (off_x, off_y) = (x * rows - self.x, y * rows - self.y);
        let (x_is_finite, y_is_finite) = (self.x.is_finite(), self.y.is_finite());
        for (sum, product, is_finite) in [
            (&mut self.xx, off_x * off_x, x_is_finite),
            (&mut self.yy, off_y * off_y, y_is_finite),
            (&mut self.xy, off_x * off_y, x_is_finite && y_is_finite),
        ] {
            if !is_finite {
                *sum = f64::NAN;
            } else if rows_before > 0.0 {
                *sum = float::checked(*sum + product * (1.0 / (rows * rows_before)), false, true)?;
            }
        }
        Ok(())
    }

    pub fn finish(&self, wanted: Regression, rows: f64) -> Option<f64> {
        let Sums { x, y, xx, yy, xy } = *self;
        match wanted {
            Regression::Count => Some(rows),
            Regression::MeanOfX => Some(x / rows),
            Regression::MeanOfY => Some(y / rows),
            Regression::SquaresOfX => Some(xx),
            Regression::SquaresOfY => Some(yy),
            Regression::Products => Some(xy),
            Regression::Covariance { sample: false } => Some(xy / rows),
            Regression::Covariance { sample: true } => (rows > 1.0).then(|| xy / (rows - 1.0)),
            _ if xx == 0.0 => None,
            Regression::Correlation => (yy != 0.0).then(|| xy / (xx * yy).sqrt()),
            Regression::Determination => Some(if yy == 0.0 { 1.0 } else { xy * xy / (xx * yy) }),
            Regression::Slope => Some(xy / xx),
            Regression::Intercept => Some((y - x * xy / xx) / rows),
        }
    }
}
