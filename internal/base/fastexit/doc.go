// Package fastexit makes the sockets of a killed or crashed process close at once.
//
// Linux frees the memory of an exiting process before it closes its files, which takes up to 160 ms
// per GiB. Memory that another process shares is not freed. Package fastexit therefore starts a child
// that shares the address space, holds no other file than a pipe, and exits when that pipe closes.
package fastexit
