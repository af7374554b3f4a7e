"""Hosts made of network namespaces, and disks made of loop devices. Both end with the audit's own namespaces."""
import os, subprocess, threading


def run(*command, script=None):
    done = subprocess.run(list(map(str, command)), input=script, capture_output=True, text=True)
    if done.returncode: raise RuntimeError(f'{command}: {done.stderr}')


class Network:
    "Every host has one link, to a router that can drop what any host sends to any other. Clients sit on the router."
    def __init__(self):
        self.addresses = {}
        os.makedirs('/run/netns', exist_ok=True)
        run('mount', '-t', 'tmpfs', 'tmpfs', '/run/netns')
        run('ip', 'link', 'set', 'lo', 'up')
        run('sysctl', '-w', 'net.ipv4.ip_forward=1')
        run('nft', '-f', '-', script='''table audit {
            set cuts { type ipv4_addr . ipv4_addr; }
            chain router { type filter hook forward priority 0; ip saddr . ip daddr @cuts drop; }
        }''')

    def add_host(self, name):
        number = len(self.addresses) + 1
        subnet = f'10.77.{number}'
        self.addresses[name] = f'{subnet}.2'
        run('ip', '-batch', '-', script=f'''netns add {name}
            link add host{number} type veth peer name uplink netns {name}
            address add {subnet}.1/24 dev host{number}
            link set host{number} up\n''')
        run('ip', '-netns', name, '-batch', '-', script=f'''link set lo up
            address add {subnet}.2/24 dev uplink
            link set uplink up
            route add 10.77.0.0/16 via {subnet}.1\n''')

    def entering(self, name):
        "What runs a command on a host."
        return ['nsenter', f'--net=/run/netns/{name}']

    def cut_one_way(self, senders, receivers):
        pairs = [f'{self.addresses[one]} . {self.addresses[other]}' for one in senders for other in receivers]
        run('nft', '-f', '-', script=f"add element audit cuts {{ {', '.join(pairs)} }}")

    def cut(self, these, those):
        self.cut_one_way(these, those)
        self.cut_one_way(those, these)

    def heal(self): run('nft', 'flush set audit cuts')


class Loopback(Network):
    """Hosts that are only addresses on loopback, where a packet costs a fraction of what it does through the router.

    Each host is a user, whose connections a rule of routing gives that host's address. So the same cuts can be made.
    """
    FIRST_USER = 47000

    def __init__(self):
        self.addresses, self.users = {}, {}
        run('ip', '-batch', '-', script='link set lo up\nrule add pref 2 table local\nrule del pref 0\n')
        run('nft', '-f', '-', script='''table audit {
            set cuts { type ipv4_addr . ipv4_addr; }
            chain hosts { type filter hook input priority 0; ip saddr . ip daddr @cuts drop; }
        }''')

    def add_host(self, name):
        number = len(self.addresses) + 1
        self.addresses[name], self.users[name] = address, user = f'127.77.{number}.2', self.FIRST_USER + number
        run('ip', '-batch', '-', script=f'''rule add pref 1 uidrange {user}-{user} table {user}
            route add local 127.77.0.0/16 dev lo src {address} table {user}\n''')

    def entering(self, name):
        "The users share the audit's files, which are root's."
        return ['setpriv', f'--reuid={self.users[name]}', '--inh-caps=+dac_override', '--ambient-caps=+dac_override']


NETWORKS = {'router': Network, 'loopback': Loopback}


class Disk:
    "An ext4 file system, whose image is a sparse file."
    def __init__(self, image, path):
        self.image, self.path, self.filler = image, path, None
        path.mkdir(parents=True)
        self.format()

    def format(self):
        self.image.unlink(missing_ok=True)
        run('truncate', '-s', '6G', self.image)
        run('mkfs.ext4', '-q', '-m', '0', '-E', 'lazy_itable_init=1,lazy_journal_init=1', self.image)
        self.mount()

    def mount(self): run('mount', '-o', 'loop,noinit_itable,discard', self.image, self.path)
    def unmount(self): run('umount', self.path)

    def lose_power(self):
        "Nothing that was not synced reaches the image, neither data nor the file system's journal."
        run('xfs_io', '-x', '-c', 'shutdown', self.path)

    def fill(self):
        "Takes all the space that is left, and whatever comes free, until `free`."
        def keep_full():
            with open(self.path / 'ballast', 'ab') as ballast:
                while not self.freeing.wait(0.05):
                    step = 1 << 30
                    while step >= 4096:
                        try: os.posix_fallocate(ballast.fileno(), os.fstat(ballast.fileno()).st_size, step)
                        except OSError: step //= 4
        self.freeing, self.filler = threading.Event(), threading.Thread(target=keep_full, daemon=True)
        self.filler.start()

    def free(self):
        if not self.filler: return
        self.freeing.set()
        self.filler.join()
        self.filler = None
        (self.path / 'ballast').unlink()
