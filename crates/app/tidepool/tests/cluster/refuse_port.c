// For LD_PRELOAD: the process can't connect to the port that REFUSED_PORT names. Unlike a firewall, it needs no root.
#include <errno.h>
#include <netinet/in.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int connect(int socket, const struct sockaddr *address, socklen_t length) {
    if (address->sa_family == AF_INET
        && ntohs(((const struct sockaddr_in *)address)->sin_port) == atoi(getenv("REFUSED_PORT"))) {
        errno = ECONNREFUSED;
        return -1;
    }
    return syscall(SYS_connect, socket, address, length);
}
