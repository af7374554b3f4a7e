#define _GNU_SOURCE
#include <sched.h>
#include <stdlib.h>
#include <unistd.h>
#include <time.h>
#include <sys/wait.h>
static double T(){struct timespec s;clock_gettime(CLOCK_MONOTONIC,&s);return s.tv_sec+s.tv_nsec/1e9;}
int main(int c,char**v){char k=v[1][0];double end=T()+atof(v[2]);if(k=='n')return 0;cpu_set_t a,m;sched_getaffinity(0,sizeof a,&a);
for(int i=0;i<64;i++)if(CPU_ISSET(i,&a)&&!fork()){CPU_ZERO(&m);CPU_SET(i,&m);srand48(getpid());setsid();if(k=='r'){sched_setaffinity(0,sizeof m,&m);struct sched_param p={1};sched_setscheduler(0,SCHED_FIFO,&p);}
while(T()<end){usleep(40000*(.5+drand48()));double u=T()+.02;while(T()<u);}return 0;}while(wait(0)>0);}
