// Command manyconnections opens HTTP/2 connections to one gateway. Its arguments are a cluster file, the number of connections
// and a file with a transfer. It posts the transfer 9,900 times, 16 at a time, over the connections in turn, and then 9,900 times at once.
package main

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kalden/kalden/client"
)

const callCount = 9900

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	options, body := requireValue(client.LoadOptions(os.Args[1])), requireValue(os.ReadFile(os.Args[3]))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(requireValue(os.ReadFile(options.CAFile)))
	connections := make([]*http.Client, requireValue(strconv.Atoi(os.Args[2])))
	for index := range connections {
		settings := &tls.Config{RootCAs: roots, CurvePreferences: []tls.CurveID{tls.X25519}}
		connections[index] = &http.Client{Timeout: 20 * time.Second, Transport: &http.Transport{TLSClientConfig: settings, ForceAttemptHTTP2: true}}
	}
	for _, concurrency := range []int{16, callCount} {
		var calls errgroup.Group
		var mutex sync.Mutex
		statusCounts := map[int]int{}
		calls.SetLimit(concurrency)
		for index := range callCount {
			calls.Go(func() error {
				request := requireValue(http.NewRequest("POST", options.URLs[0]+"/v1/transfers", bytes.NewReader(body)))
				request.Header.Set("Authorization", "Bearer "+options.Token)
				status := 0
				if response, err := connections[index%len(connections)].Do(request); err == nil {
					_, _ = io.Copy(io.Discard, response.Body)
					status, _ = response.StatusCode, response.Body.Close()
				}
				mutex.Lock()
				defer mutex.Unlock()
				statusCounts[status]++
				return nil
			})
		}
		_ = calls.Wait()
		fmt.Printf("concurrency=%d statuses=%v\n", concurrency, statusCounts)
	}
}
