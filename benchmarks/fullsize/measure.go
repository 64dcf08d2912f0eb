package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sync/errgroup"
)

// counters are cumulative values by name. Those of a node's metrics have the metric's name, and sum its labels.
type counters map[string]float64

// hostResult is what one host has measured.
type hostResult struct {
	Host    host
	Seconds float64
	// Usage has the increase of each counter during the measurement.
	Usage counters
	// Bench is the report of a generator, and BenchError why it has failed.
	Bench      json.RawMessage `json:",omitempty"`
	BenchError string          `json:",omitempty"`
}

func measureHost(ctx context.Context, o *options, hosts []host, local host, benchArgs []string) error {
	startTime, err := time.Parse(time.RFC3339, o.startTime)
	if err != nil {
		return fmt.Errorf("start-at=%q: %w", o.startTime, err)
	}
	result, endTime := hostResult{Host: local, Usage: counters{}}, startTime.Add(o.warmup+o.duration)
	var tasks errgroup.Group
	if local.hasRole(roleGenerator) {
		tasks.Go(func() error {
			args := append([]string{"--start-at=" + o.startTime, "--warmup=" + o.warmup.String(), "--duration=" + o.duration.String()}, benchArgs...)
			output, err := newBenchCommand(ctx, o, hosts, local, args...).Output()
			if result.Bench = output; err != nil {
				result.BenchError = err.Error()
			}
			return nil
		})
	}
	if local.hasRole(roleNode) && o.cacheDropInterval > 0 {
		tasks.Go(func() (err error) {
			for ; err == nil && time.Now().Before(endTime); time.Sleep(o.cacheDropInterval) {
				err = os.WriteFile("/proc/sys/vm/drop_caches", []byte("1"), 0)
			}
			return err
		})
	}
	time.Sleep(time.Until(startTime.Add(o.warmup)))
	firstTime := time.Now()
	first, firstErr := readCounters(o, local)
	time.Sleep(time.Until(endTime))
	result.Seconds = time.Since(firstTime).Seconds()
	last, lastErr := readCounters(o, local)
	for name, value := range last {
		result.Usage[name] = value - first[name]
	}
	taskErr := tasks.Wait()
	return errors.Join(json.NewEncoder(os.Stdout).Encode(result), firstErr, lastErr, taskErr)
}

func readCounters(o *options, local host) (counters, error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	stat, err := filesystem.Stat()
	cpu := stat.CPUTotal
	values := counters{"busy_s": cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ, "iowait_s": cpu.Iowait, "idle_s": cpu.Idle, "steal_s": cpu.Steal}
	for _, role := range listServerRoles(local) {
		process, isRunning := findProcess(o.getProcessDirectory(local, role))
		if !isRunning {
			return values, fmt.Errorf("the %s of host=%s is not running", role, local.Name)
		}
		usage, usageErr := process.Stat()
		values[role+"_cpu_s"], err = usage.CPUTime(), errors.Join(err, usageErr)
	}
	if local.hasRole(roleNode) {
		err = errors.Join(err, addDiskCounters(values), addMetrics(values, "http://"+local.Name+monitoringPort+"/metrics"))
	}
	return values, err
}

// addDiskCounters sums the machine's physical disks. A process's own count of written bytes has a whole folio of the page cache for each small write.
func addDiskCounters(values counters) error {
	const sectorBytes = 512
	filesystem, err := blockdevice.NewDefaultFS()
	if err != nil {
		return err
	}
	disks, err := filesystem.ProcDiskstats()
	for _, disk := range disks {
		if _, err := os.Stat("/sys/block/" + disk.DeviceName + "/device"); err == nil {
			values["disk_written_bytes"] += float64(disk.WriteSectors * sectorBytes)
			values["disk_read_count"] += float64(disk.ReadIOs)
		}
	}
	return err
}

func addMetrics(values counters, url string) error {
	response, err := (&http.Client{Timeout: 10 * time.Second}).Get(url)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	for name, family := range families {
		for _, metric := range family.Metric {
			if metric.Counter != nil {
				values[name] += metric.Counter.GetValue()
			}
		}
	}
	return err
}
