//! `ts_rank` and `ts_rank_cd`. Each step has PostgreSQL's precision, so that the last digits agree.

use super::MAX_PLACE;
use super::query::{Joint, Query, Word};
use super::vector::{Place, Vector};
use crate::{Result, check_interrupt};

pub(crate) const DEFAULT_WEIGHTS: [f32; 4] = [0.1, 0.2, 0.4, 1.0];
const STRIPPED: &[Place] = &[Place { at: MAX_PLACE, weight: 0 }];

pub(crate) struct Ranking<'a> {
    pub document: &'a Vector,
    pub query: &'a Query,
    pub weights: [f32; 4],
    /// Bits that say what to divide by.
    pub method: i64,
}

impl Ranking<'_> {
    fn weight(&self, place: &Place) -> f32 {
        self.weights[usize::from(place.weight)]
    }

    fn length(&self) -> f64 {
        self.document.0.values().map(|places| places.len().max(1)).sum::<usize>() as f64
    }

    /// Applies the method. `divisors` are those for its three lowest bits.
    fn scaled(&self, rank: f64, divisors: [f64; 3], round: fn(f64) -> f64) -> f32 {
        let distinct = self.document.0.len() as f64;
        let all = divisors.into_iter().chain([distinct, (distinct + 1.0).ln() / 2_f64.ln()]);
        let chosen =
            all.enumerate().filter(|(bit, divisor)| self.method >> bit & 1 == 1 && *divisor > 0.0);
        let rank = chosen.fold(rank, |rank, (_, divisor)| round(rank / divisor));
        (if self.method & 32 != 0 { rank / round(rank + 1.0) } else { rank }) as f32
    }

    pub fn by_frequency(&self) -> Result<f32> {
        let mut words: Vec<_> = self.query.words().collect();
        words.sort_by_key(|word| &word.lexeme);
        words.dedup_by_key(|word| &word.lexeme);
        if words.is_empty() || self.document.0.is_empty() {
            return Ok(0.0);
        }
        let rank = match self.query {
            Query::Pair(Joint::And | Joint::Phrase(_), _) if words.len() > 1 => {
                self.nearness(&words)?
            }
            _ => self.frequency(&words),
        };
        let divisors = [(self.length() + 1.0).ln() / 2_f64.ln(), self.length(), 1.0];
        Ok(self.scaled(rank.into(), divisors, |it| (it as f32).into()))
    }

    fn frequency(&self, words: &[&Word]) -> f32 {
        let mut rank = 0_f32;
        for places in words.iter().flat_map(|word| self.document.places_of(word)) {
            let (mut sum, mut greatest, mut its_divisor) = (0_f32, -1_f32, 1_f32);
            for (place, number) in
                if places.is_empty() { STRIPPED } else { places }.iter().zip(1_u32..)
            {
                let (weight, divisor) = (self.weight(place), (number * number) as f32);
                sum += weight / divisor;
                if weight > greatest {
                    (greatest, its_divisor) = (weight, divisor);
                }
            }
            // The sum of 1/n² over all n, to as many digits as PostgreSQL has it.
            rank = (f64::from(rank)
                + f64::from(greatest + sum - greatest / its_divisor) / 1.644_934_066_85)
                as f32;
        }
        rank / words.len() as f32
    }

    fn nearness(&self, words: &[&Word]) -> Result<f32> {
        let (mut rank, mut earlier) = (None::<f32>, Vec::<&[Place]>::new());
        for word in words {
            let mut last = None;
            for places in self.document.places_of(word) {
                let places = *last.insert(if places.is_empty() { STRIPPED } else { places });
                for others in &earlier {
                    check_interrupt()?;
                    for (one, other) in
                        places.iter().flat_map(|one| others.iter().map(move |other| (one, other)))
                    {
                        let closeness = match one.at.abs_diff(other.at) {
                            0 if places != STRIPPED && *others != STRIPPED => continue,
                            0 | 101.. => 1e-30,
                            distance => {
                                (1.0 / (1.005 + 0.05 * (f64::from(distance) / 1.5 - 2.0).exp()))
                                    as f32
                            }
                        };
                        let pair = (self.weight(one) * self.weight(other) * closeness).sqrt();
                        rank = Some(rank.map_or(pair, |it| {
                            (1.0 - (1.0 - f64::from(it)) * (1.0 - f64::from(pair))) as f32
                        }));
                    }
                }
            }
            earlier.extend(last);
        }
        Ok(rank.unwrap_or(1e-20))
    }

    /// Sums over the shortest stretches of the document that the query finds.
    pub fn by_cover_density(&self) -> Result<f32> {
        let mut hits = Vec::new();
        for (lexeme, places) in &self.document.0 {
            let words: Vec<_> = self.query.words().filter(|word| word.is_like(lexeme)).collect();
            hits.extend(
                places
                    .iter()
                    .filter(|it| words.iter().any(|word| word.admits(it)))
                    .map(|it| (it, lexeme)),
            );
        }
        hits.sort();
        let holds = |first: usize, last: usize| {
            self.query.holds(&|word| {
                let own =
                    hits[first..=last].iter().filter(|it| word.is_like(it.1) && word.admits(it.0));
                Some(own.map(|it| it.0.at.into()).collect())
            })
        };
        let (mut rank, mut from, mut middles) = (0.0, 0, Vec::new());
        while let Some(last) = (from..hits.len())
            .take_while(|_| check_interrupt().is_ok())
            .find(|&last| holds(from, last))
        {
            let first = (from..=last).rfind(|&first| holds(first, last)).unwrap_or(from);
            let (start, end) = (hits[first].0.at, hits[last].0.at);
            let inverses: f64 =
                hits[first..=last].iter().map(|it| 1.0 / f64::from(self.weight(it.0))).sum();
            let noise =
                usize::from(end - start).checked_sub(last - first).unwrap_or((last - first) / 2);
            rank += (last - first + 1) as f64 / inverses / (1 + noise) as f64;
            middles.push(f64::from(start + end) / 2.0);
            from = first + 1;
        }
        check_interrupt()?;
        let spread: f64 =
            middles.windows(2).filter(|it| it[1] > it[0]).map(|it| 1.0 / (it[1] - it[0])).sum();
        let by_spread = if spread > 0.0 { middles.len() as f64 / spread } else { 1.0 };
        Ok(self.scaled(rank, [(self.length() + 1.0).ln(), self.length(), by_spread], |it| it))
    }
}
