//! What every message between stores carries: the map, the fences and the counts.

use tidepool_base::StoreId;
use tidepool_store_client::map::Version;
use tidepool_store_client::protocol::{self, MapNews};

use super::outbox::Frame;
use super::share::Share;
use super::{Party, Replica};
use crate::peer::{Body, PeerMessage, Question, Word};

impl Replica {
    pub(super) fn handle_peer(&mut self, peer: StoreId, message: PeerMessage) {
        let PeerMessage {
            sender,
            map,
            doubts,
            start,
            bad_starts,
            fenced,
            returns,
            progress,
            earlier_counts,
            is_busy,
            body,
        } = message;
        if sender != peer || peer == self.config.me || !self.hear_map(peer, &map, &body) {
            return;
        }
        self.note_presence(peer);
        self.take_back(peer);
        self.learn_fences(&fenced);
        self.learn_returns(returns);
        let count = progress.get(usize::from(peer.0)).copied().unwrap_or_default();
        self.hear_counts(peer, progress, earlier_counts);
        self.hear_starts(peer, (start, &bad_starts), count);
        match body {
            Body::Count => {}
            Body::Heartbeat(report) => {
                for word in &report.words {
                    self.hear_word(peer, word, |share, it| {
                        share.reconsider(it, (peer, doubts), &word.standing)
                    });
                }
                self.attendance.of(self.now, peer).report = Some((self.now, report));
                // It has this store for a witness, or for a partner by another map.
                if !self.circle().contains(&peer) {
                    self.send_to_peer(peer, Body::Count);
                }
            }
            Body::Question { number, word, question: Question::Consult } => {
                self.answer_consultation(peer, number, word.slice);
            }
            Body::Registered { number, slice, sources } => {
                self.with_share(slice, |share, it| {
                    share.hear_arbiter(it, (peer, number), &sources)
                });
            }
            Body::Question { number, word, question } => {
                self.hear_word(peer, &word, |share, it| share.answer(it, peer, number, question));
            }
            Body::Answer { number, word, answer, trials } => {
                if is_busy {
                    self.pace.last_busy_source = Some(self.now);
                }
                let share = self.shares.get(word.slice).and_then(Option::as_deref);
                if share.is_some_and(|it| !it.is_in_background()) {
                    self.keep_source_trials(trials);
                }
                self.hear_word(peer, &word, |share, replica| {
                    share.handle_answer(replica, (peer, doubts, &word), number, answer);
                });
            }
        }
        self.review_doubts();
    }

    pub(super) fn send_to_peer(&mut self, peer: StoreId, body: Body) {
        let theirs = self.attendance.get(peer).and_then(|presence| presence.map_version);
        let message = PeerMessage {
            sender: self.config.me,
            map: self.map_news(Party::Store(peer), theirs.unwrap_or(self.map.version)),
            doubts: self.doubts,
            start: self.trials.current.start,
            bad_starts: self.trials.bad_starts(),
            fenced: self.fenced.clone(),
            returns: self.register.returns.clone(),
            progress: self.counts_to_tell(),
            earlier_counts: self.counts.earlier_for(peer),
            is_busy: self.pace.is_busy(self.now),
            body,
        };
        let frame =
            Frame { to: Party::Store(peer), call: None, bytes: protocol::encode(&message, 0) };
        self.send(frame, !matches!(message.body, Body::Count));
    }

    pub(super) fn map_news(&mut self, to: Party, its_version: Version) -> MapNews {
        let mut news = MapNews::of(&self.map, its_version);
        news.ration(self.now, || self.next_whole_maps.entry(to).or_default());
        news
    }

    /// Returns whether the peer is of this cluster, and this replica's map is now as new as the peer's.
    fn hear_map(&mut self, peer: StoreId, theirs: &MapNews, body: &Body) -> bool {
        let own = self.map.cluster.or(self.config.cluster);
        let foreign = theirs.cluster.filter(|it| own.is_some_and(|own| own != *it));
        if let Some(map) = &theirs.whole
            && foreign.is_none()
            && map.succeeds(&self.map)
        {
            // Only a store that `init` has yet to reach is empty for a good reason.
            if self.map.cluster.is_none() {
                self.was_empty = true;
                self.doubts.has_lost_data |= map.version > 1;
                self.trials.current.start.doubts.add(self.doubts);
            }
            self.follow_map(map);
        }
        let (ours, presence) = (&self.map, self.attendance.of(self.now, peer));
        presence.foreign_cluster = foreign;
        presence.map_version = Some(theirs.version).filter(|_| foreign.is_none());
        let is_level = theirs.cluster.is_some()
            && theirs.cluster == ours.cluster
            && theirs.version <= ours.version;
        let has_just_had_it = self.next_whole_maps.get(&Party::Store(peer)) > Some(&self.now);
        // The newer sends its map once it knows the other's version. A map that was refused gets no reply.
        let owes_reply = match foreign {
            Some(_) => !matches!(body, Body::Count),
            None if theirs.version < ours.version && has_just_had_it => false,
            None => theirs.version != ours.version && theirs.whole.is_none(),
        };
        if owes_reply {
            self.send_to_peer(peer, Body::Count);
        }
        is_level
    }

    fn hear_word(
        &mut self,
        peer: StoreId,
        word: &Word,
        then: impl FnOnce(&mut Share, &mut Replica),
    ) {
        self.with_share(word.slice, |share, replica| {
            if word.revision == share.placement.revision && share.placement.role_of(peer).is_some()
            {
                share.hear(replica, peer, word);
                then(share, replica);
            }
        });
    }
}
