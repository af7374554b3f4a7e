# 180 stores, and a history that is generated

**The question that only many machines can answer.** 3 TB needs about 180 small stores, and one machine runs 45 at best. Do that many start, carry 150,000 transfers a
second beside 300 GB of history, and get through a node's death, a store's loss and a cold start?

**A second.** One machine is full at about 130,000 a second. Does each doubling of the nodes, from 6 to 48, give 1.8 times as much, and where do they pass PostgreSQL?
