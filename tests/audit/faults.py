"""The faults. Each does its harm, and notes in `fault` what the checker may demand while it lasts:

    victims    nodes that need not serve; some other node must commit, unless `outage` is set
    leaseless  nodes that reach no store, from `begin` to `end`
    gentle     no reason for the archive to start a new folder

While all disks are full, commits may fail with 53100, but reads must go on.
The campaign ends every fault in the same way: it heals, resumes, frees and restarts everything.
"""
import signal, time

from client import Connection
from cluster import wait_until

FAULTS = {}


def fault(harm):
    FAULTS[harm.__name__.replace('_', '-')] = harm
    return harm


def others(cluster, names): return [member for member in cluster.members if member not in names]


def cut_power(cluster, members):
    "The hosts fall silent without closing a connection, and their disks lose whatever was not synced."
    disks = [cluster.disks[member] for member in members if member in cluster.disks]
    cluster.signal(members, signal.SIGSTOP)
    cluster.network.cut(members, cluster.members)
    for disk in disks: disk.lose_power()
    cluster.kill(members)
    for disk in disks:
        disk.unmount()
        disk.mount()


@fault
def calm(cluster, random): return dict(gentle=True)


@fault
def kill_node(cluster, random):
    victims = [random.choice(cluster.nodes)]
    cluster.kill(victims)
    return dict(victims=victims, gentle=True)


@fault
def kill_in_turn(cluster, random):
    victims = random.sample(cluster.nodes, min(4, len(cluster.nodes) - 1))
    for victim in victims:
        cluster.kill([victim])
        time.sleep(random.uniform(0.2, 1.6))
    return dict(victims=victims)


@fault
def pause_nodes(cluster, random):
    victims = random.sample(cluster.nodes, max(1, len(cluster.nodes) // 6))
    cluster.signal(victims, signal.SIGSTOP)
    return dict(victims=victims, gentle=True)


@fault
def stutter(cluster, random):
    "Pauses of about a lease, which may or may not end in an eviction."
    victims = random.sample(cluster.nodes, 2)
    for victim in victims * 2:
        cluster.signal([victim], signal.SIGSTOP)
        time.sleep(random.uniform(0.5, 1.5))
        cluster.signal([victim], signal.SIGCONT)
        time.sleep(0.3)
    return dict(victims=victims)


@fault
def leave(cluster, random):
    victims = random.sample(cluster.nodes, max(1, len(cluster.nodes) // 3))
    cluster.signal(victims, signal.SIGTERM)
    wait_until(lambda: all(cluster.running[victim].poll() is not None for victim in victims), f'{victims} to leave')
    cluster.kill(victims)
    return dict(victims=victims, gentle=True)


@fault
def isolate_node(cluster, random):
    victims = [random.choice(cluster.nodes)]
    cluster.network.cut(victims, others(cluster, victims))
    return dict(victims=victims, leaseless=victims, gentle=True)


@fault
def deafen_node(cluster, random):
    victims = [random.choice(cluster.nodes)]
    cluster.network.cut_one_way(others(cluster, victims), victims)
    return dict(victims=victims, leaseless=victims, gentle=True)


@fault
def stall_stores(cluster, random):
    for _ in range(3):
        stalled = random.sample(cluster.stores, 2)
        cluster.signal(stalled, signal.SIGSTOP)
        time.sleep(random.uniform(0.3, 1.5))
        cluster.signal(stalled, signal.SIGCONT)
        time.sleep(1)
    return {}


@fault
def replace_disk(cluster, random):
    store = random.choice(cluster.stores)
    cluster.kill([store])
    cluster.disks[store].unmount()
    cluster.disks[store].format()
    return dict(gentle=True)


@fault
def medley(cluster, random):
    "Several at once: the leading store and a node die, and another node is paused or cut off."
    killed, silenced = victims = random.sample(cluster.nodes, 2)
    cluster.kill([cluster.stores[cluster.leading_zone()], killed])
    if random.random() < 0.5: cluster.signal([silenced], signal.SIGSTOP)
    else: cluster.network.cut([silenced], others(cluster, [silenced]))
    return dict(victims=victims)


@fault
def kill_backup(cluster, random):
    victims = [random.choice(cluster.nodes)]
    cluster.kill(['backup', *victims])
    time.sleep(2)
    cluster.start_missing()
    return dict(victims=victims, gentle=True)


@fault
def isolate_zone(cluster, random):
    zone = cluster.zone(random.randrange(3))
    cluster.network.cut(zone, others(cluster, zone))
    return dict(victims=zone[1:], leaseless=zone[1:])


@fault
def cut_leaders_zone_from_another(cluster, random):
    leading = cluster.leading_zone()
    cluster.network.cut(cluster.zone(leading), cluster.zone((leading + random.choice([1, 2])) % 3))
    return {}


@fault
def cut_followers_zones_apart(cluster, random):
    leading = cluster.leading_zone()
    cluster.network.cut(cluster.zone((leading + 1) % 3), cluster.zone((leading + 2) % 3))
    return {}


@fault
def power_cut_in_zone(cluster, random):
    zone = cluster.zone(random.randrange(3))
    cut_power(cluster, zone)
    return dict(victims=zone[1:])


@fault
def power_cut_of_stores(cluster, random):
    cut_power(cluster, cluster.stores)
    return dict(outage=True, leaseless=cluster.nodes)


@fault
def power_cut_everywhere(cluster, random):
    cut_power(cluster, cluster.members)
    return dict(outage=True)


@fault
def fill_one_disk(cluster, random):
    cluster.disks[random.choice(cluster.stores)].fill()
    time.sleep(4)
    return dict(gentle=True)


@fault
def fill_all_disks(cluster, random):
    for disk in cluster.disks.values(): disk.fill()
    # The stores have some space in hand, so the fault begins only when that is gone too.
    connection = Connection(cluster.endpoint(cluster.nodes[0]))
    insert = 'insert into filler select md5(random()::text) from generate_series(1, 20000)'
    wait_until(lambda: connection.query(insert)[-1].state == '53100', 'a commit to fail on full disks')
    connection.close()
    time.sleep(3)
    return {}


@fault
def fill_all_disks_and_kill_node(cluster, random):
    fill_all_disks(cluster, random)
    victims = [random.choice(cluster.nodes)]
    cluster.kill(victims)
    return dict(victims=victims)
