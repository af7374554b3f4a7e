// Passes a transfer's messages, and does none of its work. What it waits for is the floor of the machines and their network.
//
//   null store ADDRESS
//   null node NUMBER NODES STORES
//   null load NODES CLIENTS RATE SECONDS pipelined|interactive
//
// An address is HOST:PORT, and lists have commas. Stores and nodes print "ready", and run until they are killed.
// The loader prints "begun", offers RATE transfers a second at random moments, and then prints a line for each:
// the second at which it was due, and the milliseconds from then to its answer.

#define _GNU_SOURCE
#include <err.h>
#include <errno.h>
#include <math.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { MOST_ADDRESSES = 512, COPIES = 3, QUORUM = 2, INSTALLS = 4, INPUT_BYTES = 1 << 16, MOST_IN_AN_APPEND = 500 };
static const double LAST_WAIT_SECONDS = 2;

typedef enum { HELLO, REQUEST, RESPONSE, OPERATION, ANSWER, APPEND, APPENDED, INSTALL } Kind;
// About tidepool's. An append has this many for each transfer.
static const uint32_t BYTES[] = {
    [HELLO] = 24, [REQUEST] = 400, [RESPONSE] = 130, [OPERATION] = 48,
    [ANSWER] = 24, [APPEND] = 100, [APPENDED] = 24, [INSTALL] = 48,
};

// What a node does for one request: a round trip to some random nodes and perhaps the coordinator, and then one to its log.
typedef struct {
    int peers;
    bool asks_coordinator, commits;
} Step;
enum { PIPELINED = 0, INTERACTIVE = 1 };
static const Step STEPS[] = {
    [PIPELINED] = {3, true, true},
    [INTERACTIVE] = {0, false, false}, {1, false, false}, {1, false, false}, {1, true, false}, {0, true, true},
};

// Zeros follow it, up to `bytes`. An answer returns the `subject`, which only its sender understands.
typedef struct {
    uint32_t bytes, kind;
    uint64_t step, subject;
} Message;

typedef struct Link {
    int socket;
    char input[INPUT_BYTES], *output;
    size_t received, unsent, room;
    bool is_urgent;
    struct Link *next_urgent;
} Link;

typedef struct Task {
    Link *client;
    Message request;
    int awaited;
    struct Task *next;
} Task;

typedef struct {
    Task *tasks;
    int count, copies;
} Batch;

typedef struct {
    double due, answered;
} Transfer;

static int poller, me, node_count, store_count, missing_peers;
static Link *nodes[MOST_ADDRESSES], *stores[MOST_ADDRESSES], *urgent, door;
static Batch batch;
static Transfer *transfers;
static size_t unanswered;

static double now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static void *checked(void *memory) {
    if (!memory) err(1, "no memory");
    return memory;
}

// Links

static int split(char *list, char **addresses) {
    int count = 0;
    for (char *it; (it = strsep(&list, ","));) {
        if (count == MOST_ADDRESSES) errx(2, "too many addresses");
        addresses[count++] = it;
    }
    return count;
}

static struct addrinfo *resolve(const char *address) {
    char *port = checked(strdup(address)), *host = strsep(&port, ":");
    struct addrinfo *found, hints = {.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
    if (!port || getaddrinfo(host, port, &hints, &found)) errx(2, "%s is not a HOST:PORT that is known", address);
    free(host);
    return found;
}

static Link *watch(Link *link, int socket) {
    link->socket = socket;
    setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    if (epoll_ctl(poller, EPOLL_CTL_ADD, socket, &(struct epoll_event){EPOLLIN, {.ptr = link}})) err(1, "a socket");
    return link;
}

static void open_door(const char *address) {
    struct addrinfo *place = resolve(address);
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
    if (bind(listener, place->ai_addr, place->ai_addrlen) || listen(listener, SOMAXCONN)) err(1, "%s", address);
    watch(&door, listener);
}

static Link *dial(const char *address) {
    struct addrinfo *place = resolve(address);
    for (double deadline = now() + 60; now() < deadline; usleep(20000)) {
        int attempt = socket(AF_INET, SOCK_STREAM, 0);
        if (!connect(attempt, place->ai_addr, place->ai_addrlen)) {
            freeaddrinfo(place);
            return watch(checked(calloc(1, sizeof(Link))), attempt);
        }
        close(attempt);
    }
    errx(1, "%s can't be reached", address);
}

static void hasten(Link *link) {
    if (link->is_urgent) return;
    link->is_urgent = true;
    link->next_urgent = urgent;
    urgent = link;
}

// An install waits for a ride. All else goes at the end of the round.
static void post(Link *link, Message message) {
    message.bytes = message.bytes ? message.bytes : BYTES[message.kind];
    if (link->unsent + message.bytes > link->room)
        link->output = checked(realloc(link->output, link->room = 2 * (link->unsent + message.bytes)));
    memcpy(memset(link->output + link->unsent, 0, message.bytes), &message, sizeof message);
    link->unsent += message.bytes;
    if (message.kind != INSTALL) hasten(link);
}

static void flush(void) {
    Link *next = urgent;
    urgent = NULL;
    for (Link *link; (link = next);) {
        next = link->next_urgent;
        link->is_urgent = false;
        ssize_t sent = send(link->socket, link->output, link->unsent, MSG_DONTWAIT | MSG_NOSIGNAL);
        if (sent < 0) sent = errno == EAGAIN ? 0 : link->unsent;
        memmove(link->output, link->output + sent, link->unsent -= sent);
        if (link->unsent) hasten(link);
    }
}

// A node

static void respond(Task *task) {
    post(task->client, (Message){0, RESPONSE, task->request.step, task->request.subject});
    free(task);
}

static void append(void) {
    if (!batch.tasks) return;
    Batch *sent = checked(malloc(sizeof batch));
    *sent = batch;
    batch = (Batch){0};
    for (int copy = 0; copy < COPIES; copy++)
        post(stores[(me + copy) % store_count], (Message){BYTES[APPEND] * sent->count, APPEND, 0, (uintptr_t)sent});
}

static void end_trip(Task *task) {
    if (!STEPS[task->request.step].commits) {
        respond(task);
        return;
    }
    task->next = batch.tasks;
    batch.tasks = task;
    if (++batch.count == MOST_IN_AN_APPEND) append();
}

static void begin_trip(Link *client, Message request) {
    Task *task = checked(malloc(sizeof *task));
    *task = (Task){.client = client, .request = request};
    Step step = STEPS[request.step];
    for (int peer = -step.asks_coordinator; peer < step.peers; peer++) {
        Link *owner = nodes[peer < 0 ? 0 : lrand48() % node_count];
        if (!owner) continue;
        post(owner, (Message){0, OPERATION, 0, (uintptr_t)task});
        task->awaited++;
    }
    if (!task->awaited) end_trip(task);
}

static void note_copy(Batch *sent) {
    if (++sent->copies == COPIES) free(sent);
    else if (sent->copies == QUORUM)
        for (Task *task; (task = sent->tasks);) {
            sent->tasks = task->next;
            respond(task);
            for (int install = 0; install < INSTALLS; install++) {
                Link *owner = nodes[lrand48() % node_count];
                if (owner) post(owner, (Message){.kind = INSTALL});
            }
        }
}

// All three

static void handle(Link *link, Message message) {
    switch (message.kind) {
    case HELLO:
        nodes[message.subject % MOST_ADDRESSES] = link;
        missing_peers--;
        break;
    case REQUEST:
        begin_trip(link, message);
        break;
    case OPERATION:
        post(link, (Message){0, ANSWER, 0, message.subject});
        break;
    case ANSWER:
        if (!--((Task *)message.subject)->awaited) end_trip((Task *)message.subject);
        break;
    case APPEND:
        post(link, (Message){0, APPENDED, 0, message.subject});
        break;
    case APPENDED:
        note_copy((Batch *)message.subject);
        break;
    case RESPONSE:
        if (STEPS[message.step].commits) {
            transfers[message.subject].answered = now();
            unanswered--;
        } else
            post(link, (Message){0, REQUEST, message.step + 1, message.subject});
    }
}

// A link that has ended is not freed, since tasks may still name it.
static void take_in(Link *link) {
    ssize_t count = recv(link->socket, link->input + link->received, INPUT_BYTES - link->received, MSG_DONTWAIT);
    if (count < 0 && (errno == EAGAIN || errno == EINTR)) return;
    if (count <= 0) {
        close(link->socket);
        link->socket = -1;
        return;
    }
    link->received += count;
    size_t taken = 0;
    for (Message message; link->received - taken >= sizeof message; taken += message.bytes) {
        memcpy(&message, link->input + taken, sizeof message);
        if (message.bytes < sizeof message || message.step >= sizeof STEPS / sizeof *STEPS) errx(1, "a stranger called");
        if (message.bytes > link->received - taken) break;
        handle(link, message);
    }
    memmove(link->input, link->input + taken, link->received -= taken);
}

static void make_round(double patience) {
    append();
    flush();
    struct epoll_event events[256];
    struct timespec timeout = {0, 1e9 * fmax(0, fmin(patience, urgent ? 1e-4 : 0.5))};
    for (int ready = epoll_pwait2(poller, events, 256, &timeout, NULL); ready-- > 0;)
        if (events[ready].data.ptr == &door) watch(checked(calloc(1, sizeof(Link))), accept(door.socket, NULL, NULL));
        else take_in(events[ready].data.ptr);
}

static _Noreturn void serve(void) {
    while (missing_peers) make_round(INFINITY);
    puts("ready");
    fflush(stdout);
    for (;;) make_round(INFINITY);
}

static void join(char *node_list, char *store_list) {
    char *addresses[MOST_ADDRESSES];
    store_count = split(store_list, addresses);
    for (int store = 0; store < store_count; store++) stores[store] = dial(addresses[store]);
    node_count = split(node_list, addresses);
    if (me < 0 || me >= node_count) errx(2, "there is no node %d", me);
    open_door(addresses[me]);
    for (int peer = 0; peer < me; peer++) post(nodes[peer] = dial(addresses[peer]), (Message){0, HELLO, 0, me});
    missing_peers = node_count - 1 - me;
}

static void load(char *node_list, int clients, double rate, double seconds, int first_step) {
    if (clients < 1 || !(rate > 0 && seconds > 0)) errx(2, "CLIENTS, RATE and SECONDS must be above 0");
    char *addresses[MOST_ADDRESSES];
    int count = split(node_list, addresses);
    Link **links = checked(calloc(clients, sizeof *links));
    for (int client = 0; client < clients; client++) links[client] = dial(addresses[client % count]);
    size_t most = 2 * rate * seconds + 100, sent = 0;
    transfers = checked(calloc(most, sizeof *transfers));
    puts("begun");
    fflush(stdout);
    double began = now(), due = began, end = began + seconds;
    while (due < end || (unanswered && now() < end + LAST_WAIT_SECONDS)) {
        for (; due <= now() && due < end; due = sent < most ? due - log(1 - drand48()) / rate : end) {
            post(links[lrand48() % clients], (Message){0, REQUEST, first_step, sent});
            transfers[sent++].due = due;
            unanswered++;
        }
        make_round(due < end ? due - now() : 0.01);
    }
    // One without an answer has waited this long at least.
    for (Transfer *it = transfers; it < transfers + sent; it++)
        printf("%.3f %.2f\n", it->due - began, 1e3 * ((it->answered ? it->answered : end + LAST_WAIT_SECONDS) - it->due));
}

int main(int count, char **words) {
    poller = epoll_create1(0);
    srand48(now() * 1e6 + getpid());
    prctl(PR_SET_TIMERSLACK, 1000);
    const char *role = count > 1 ? words[1] : "", *last = words[count - 1];
    if (!strcmp(role, "store") && count == 3) {
        open_door(words[2]);
        serve();
    } else if (!strcmp(role, "node") && count == 5) {
        me = atoi(words[2]);
        join(words[3], words[4]);
        serve();
    } else if (!strcmp(role, "load") && count == 7 && (!strcmp(last, "pipelined") || !strcmp(last, "interactive"))) {
        load(words[2], atoi(words[3]), atof(words[4]), atof(words[5]), *last == 'p' ? PIPELINED : INTERACTIVE);
        return 0;
    }
    errx(2, "the first lines of null.c say how to call it");
}
