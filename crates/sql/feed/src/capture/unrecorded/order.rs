//! An order of one transaction's changes in which a subscriber's unique indexes accept each.
//!
//! A log has each row's net change, in the order in which the rows were first touched. That is kept, except that a row
//! gives up a unique value before another takes it. Where rows have swapped values, one is deleted first and inserted later.

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Part {
    Whole,
    Removal,
    Arrival,
}

/// Orders `count` changes. Each handover is a change that takes a value, and the one that gives it up.
pub(super) fn arrange(count: usize, mut handovers: Vec<(usize, usize)>) -> Vec<(usize, Part)> {
    #[derive(Clone, Copy, PartialEq)]
    enum State {
        Unseen,
        Waiting(Part),
        Placed,
    }
    handovers.retain(|(taker, giver)| taker != giver);
    handovers.sort_unstable();
    let (mut states, mut order) = (vec![State::Unseen; count], Vec::with_capacity(count));
    // Each waiting change, with the next of its handovers.
    let mut path = Vec::new();
    for first in 0..count {
        let mut next = Some(first);
        loop {
            match next.take().map(|change| (change, states[change])) {
                Some((change, State::Unseen)) => {
                    states[change] = State::Waiting(Part::Whole);
                    path.push((change, handovers.partition_point(|it| it.0 < change)));
                }
                Some((change, State::Waiting(Part::Whole))) => {
                    states[change] = State::Waiting(Part::Arrival);
                    order.push((change, Part::Removal));
                }
                _ => {}
            }
            let Some((change, handover)) = path.pop() else { break };
            if let Some(&(_, giver)) = handovers.get(handover).filter(|it| it.0 == change) {
                path.push((change, handover + 1));
                next = Some(giver);
            } else if let State::Waiting(part) =
                std::mem::replace(&mut states[change], State::Placed)
            {
                order.push((change, part));
            }
        }
    }
    order
}

#[cfg(test)]
mod tests {
    use super::Part::*;
    use super::*;

    #[test]
    fn a_value_is_given_up_before_it_is_taken() {
        assert_eq!(
            arrange(4, vec![(0, 2), (2, 3), (1, 1)]),
            [(3, Whole), (2, Whole), (0, Whole), (1, Whole)]
        );
    }

    #[test]
    fn one_row_of_a_cycle_leaves_and_comes_back() {
        let order = arrange(3, vec![(0, 1), (1, 2), (2, 0), (1, 0)]);
        assert_eq!(order, [(0, Removal), (2, Whole), (1, Whole), (0, Arrival)]);
    }
}
