//go:build promtool

package alerts

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/kalden/kalden/internal/operations/devcluster"
	"github.com/kalden/kalden/internal/server/monitoring"
)

const (
	// scrapeInterval and scrapeTimeout are those of deploy/prometheus/prometheus.yml.
	scrapeInterval = 15 * time.Second
	scrapeTimeout  = 10 * time.Second
	// recordingDuration exceeds the lags of a healthy cluster, so those cannot grow throughout a recording.
	recordingDuration = 5 * time.Second
)

var samplePattern = regexp.MustCompile(`(?m)^(kalden_\w+)(?:\{(.*)\})? (\S+)$`)

// scrape holds the value of each series of all processes.
type scrape struct {
	time   time.Time
	values map[string]float64
}

// formatSeries adds the labels that Prometheus gives to the target process.
func formatSeries(name string, process *devcluster.Process, labels string) string {
	role, _, _ := strings.Cut(process.Name, "-")
	return fmt.Sprintf(`%s{cluster="bank",job="kalden-%s",instance=%q,%s}`, name, role, process.Name, labels)
}

func getMetricName(series string) string { return series[:strings.IndexByte(series, '{')] }

func (s scrape) getValue(name string, process *devcluster.Process) float64 {
	return s.values[formatSeries(name, process, "")]
}

func (f *fixture) scrapeProcesses() scrape {
	result := scrape{time: time.Now(), values: map[string]float64{}}
	var group sync.WaitGroup
	var mutex sync.Mutex
	for _, process := range f.ListProcesses() {
		group.Go(func() {
			url, token := "https://"+process.Address, f.token
			if process.MonitoringAddress != "" {
				url, token = "http://"+process.MonitoringAddress, ""
			}
			exposition, err := f.sendRequest(url+"/metrics", token, "")
			mutex.Lock()
			defer mutex.Unlock()
			result.values[formatSeries("up", process, "")] = monitoring.ConvertBool(err == nil)
			for _, match := range samplePattern.FindAllStringSubmatch(exposition, -1) {
				// The free space of the host's disk depends on other programs.
				if match[1] == "kalden_node_disk_available_bytes" && process.Command[1] != faultyNodeCommand {
					continue
				}
				result.values[formatSeries(match[1], process, match[2])], err = strconv.ParseFloat(match[3], 64)
				assert.NoError(f.t, err)
			}
		})
	}
	group.Wait()
	result.discountSlowTransfers(float64(f.slowTransferCount.Load()))
	return result
}

var transferBucketPattern = regexp.MustCompile(`^(kalden_gateway_transfer_duration_seconds_bucket\{.*le=")([0-9.]+)("\})$`)

// discountSlowTransfers moves up to slowCount transfers of each histogram down to latencyLimit. A busy host is a
// real cause of latency, so only a rule or a metric that disagrees with the client then fires the alert.
func (s scrape) discountSlowTransfers(slowCount float64) {
	for series, count := range s.values {
		if match := transferBucketPattern.FindStringSubmatch(series); match != nil {
			if bound, _ := strconv.ParseFloat(match[2], 64); bound >= latencyLimit.Seconds() {
				s.values[series] = min(count+slowCount, s.values[match[1]+"+Inf"+match[3]])
			}
		}
	}
}

// recording is consecutive scrapes of one lasting condition.
type recording []scrape

func (f *fixture) recordScrapes() recording {
	scrapes := recording{f.scrapeProcesses()}
	for scrapes[len(scrapes)-1].time.Sub(scrapes[0].time) < recordingDuration {
		time.Sleep(time.Until(scrapes[len(scrapes)-1].time.Add(time.Second)))
		scrapes = append(scrapes, f.scrapeProcesses())
	}
	return scrapes
}

// extrapolateValue returns the value of series after stepCount more scrape intervals of the same
// condition, because rules wait for up to 30 minutes. Counters, free space and ages that kept pace
// with the clock continue at their measured rate. Other series repeat their recorded values.
func (r recording) extrapolateValue(series string, stepCount int) (value float64, isPresent bool) {
	first, last := r[0], r[len(r)-1]
	value, isPresent = r[stepCount%len(r)].values[series]
	rate := (last.values[series] - first.values[series]) / last.time.Sub(first.time).Seconds()
	_, isInFirst := first.values[series]
	_, isInLast := last.values[series]
	switch name := getMetricName(series); {
	case strings.HasSuffix(name, "_timestamp_seconds"):
		value -= float64(last.time.Unix()) // The clock of promtool starts at zero.
	case isInFirst && isInLast && (linearPattern.MatchString(name) || agePattern.MatchString(name) && rate > 0.9):
		value = last.values[series] + rate*float64(stepCount)*scrapeInterval.Seconds()
	}
	return value, isPresent
}

var (
	linearPattern = regexp.MustCompile(`_(total|count|sum|bucket|available_bytes)$`)
	agePattern    = regexp.MustCompile(`_(lag|age)_seconds$`)
)
