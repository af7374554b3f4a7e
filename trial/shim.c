#define _GNU_SOURCE
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <dirent.h>
#include <fcntl.h>
#include <unistd.h>
#include <time.h>
#include <stdint.h>
#include <sys/syscall.h>
struct T{int tid,fd;cpu_set_t home;long cpu,at,moved;int shard,away;} t[32];int n;cpu_set_t all;int cores[64],nc;
volatile int unpin,watchers,period=1000,slice,back;pthread_mutex_t m=PTHREAD_MUTEX_INITIALIZER;
static long ns(clockid_t c){struct timespec s;clock_gettime(c,&s);return s.tv_sec*1000000000L+s.tv_nsec;}
static void sl(int tid,long us){struct{uint32_t size,pol;uint64_t fl;int32_t nice;uint32_t pr;uint64_t r,d,p;}a={48,0,8,0,0,us*1000,0,0};syscall(SYS_sched_setattr,tid,&a,0);}
static void*watch(void*a){int k=(long)a;pthread_setname_np(pthread_self(),"lookout");cpu_set_t me;CPU_ZERO(&me);CPU_SET(cores[((getpid()*2654435761u>>8)+k*(nc>8?7:1))%nc],&me);if(k)sched_setaffinity(0,sizeof me,&me);sl(0,100);
 for(;;){if(k>=watchers){usleep(50000);continue;}usleep(period);
  for(int i=0;i<n;i++){struct T*x=t+i;long now=ns(CLOCK_MONOTONIC),c=ns((~x->tid<<3)|6);
   if(back&&x->away&&now-x->moved>back*1000000L){x->away=0;sched_setaffinity(x->tid,sizeof me,&x->home);}
   if(c!=x->cpu){x->cpu=c;x->at=now;continue;} if(now-x->at<900000)continue;
   char b[512];int r=pread(x->fd,b,511,0);if(r<=0)continue;b[r]=0;if(strrchr(b,')')[2]!='R')continue;
   CPU_ZERO(&me);CPU_SET(sched_getcpu(),&me);x->at=x->moved=now;x->away=1;sched_setaffinity(x->tid,sizeof me,&me);if(!back)sched_setaffinity(x->tid,sizeof me,&all);}}}
static void*boss(void*a){sleep(3);DIR*d=opendir("/proc/self/task");struct dirent*e;char p[300],b[64];
 while((e=readdir(d))){int tid=atoi(e->d_name);if(!tid)continue;sprintf(p,"/proc/self/task/%d/comm",tid);FILE*f=fopen(p,"r");if(!f)continue;fgets(b,64,f);fclose(f);
  if(strncmp(b,"shard",5)&&strncmp(b,"relay",5)&&strncmp(b,"logs",4))continue;sprintf(p,"/proc/self/task/%d/stat",tid);t[n].tid=tid;t[n].shard=b[0]=='s';t[n].fd=open(p,0);sched_getaffinity(tid,sizeof all,&t[n].home);n++;}
 if(!n)return 0;pthread_t h;for(long k=0;k<4;k++)pthread_create(&h,0,watch,(void*)k);char last[64]="";
 for(;;usleep(100000)){FILE*f=fopen("/work/tmp/faults/mode","r");if(!fgets(b,64,f)){fclose(f);continue;}fclose(f);if(!strcmp(b,last))continue;strcpy(last,b);
  sscanf(b,"%d %d %d %d %d",&unpin,&watchers,&period,&slice,&back);usleep(30000);for(int i=0;i<n;i++){sched_setaffinity(t[i].tid,sizeof all,unpin?&all:&t[i].home);if(t[i].shard)sl(t[i].tid,slice);}}}
__attribute__((constructor)) static void init(int c,char**v){if(c<2||(strcmp(v[1],"node")&&strcmp(v[1],"store")))return;sched_getaffinity(0,sizeof all,&all);for(int i=0;i<64;i++)if(CPU_ISSET(i,&all))cores[nc++]=i;pthread_t h;pthread_create(&h,0,boss,0);}
