package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// listServerRoles returns the roles of local that have a long-running process.
func listServerRoles(local host) []string {
	return slices.DeleteFunc(slices.Clone(local.Roles), func(role string) bool { return role == roleGenerator })
}

func (o *options) getProcessDirectory(local host, role string) string {
	return filepath.Join(o.dataDirectory, local.getProcessName(role))
}

// findProcess returns the running process that startProcesses has started for directory.
func findProcess(directory string) (process procfs.Proc, isRunning bool) {
	content, _ := os.ReadFile(directory + ".pid") // Without the file there is no process.
	processID, _ := strconv.Atoi(string(content))
	process, err := procfs.NewProc(processID)
	if err != nil {
		return process, false
	}
	args, _ := process.CmdLine() // An ended process has none.
	return process, slices.Contains(args, filepath.Join(directory, "config.json"))
}

// startProcesses copies a process's directory only before its first start, so a restart keeps its data and its edited config.json.
func startProcesses(ctx context.Context, o *options, _ []host, local host, _ []string) error {
	if err := os.MkdirAll(o.dataDirectory, 0o700); err != nil {
		return err
	}
	for _, role := range listServerRoles(local) {
		directory := o.getProcessDirectory(local, role)
		if _, isRunning := findProcess(directory); isRunning {
			continue
		}
		if _, err := os.Stat(directory); errors.Is(err, fs.ErrNotExist) {
			if output, err := exec.CommandContext(ctx, "cp", "-a", filepath.Join(o.directory, "cluster", role+"s", local.getProcessName(role)), directory).CombinedOutput(); err != nil {
				return fmt.Errorf("copy directory=%s: %w: %s", directory, err, output)
			}
		}
		if err := startProcess(filepath.Join(o.directory, o.binary), role, directory); err != nil {
			return err
		}
	}
	return nil
}

func startProcess(binary, role, directory string) error {
	logFile, err := os.OpenFile(directory+".log", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(binary, role, "--config", filepath.Join(directory, "config.json"))
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, &syscall.SysProcAttr{Setsid: true}
	if err := command.Start(); err != nil {
		return err
	}
	return os.WriteFile(directory+".pid", []byte(strconv.Itoa(command.Process.Pid)), 0o600)
}

func stopProcesses(_ context.Context, o *options, _ []host, local host, _ []string) error {
	for _, role := range listServerRoles(local) {
		directory := o.getProcessDirectory(local, role)
		for process, isRunning := findProcess(directory); isRunning; process, isRunning = findProcess(directory) {
			if err := syscall.Kill(process.PID, syscall.SIGKILL); err != nil && !errors.Is(err, syscall.ESRCH) {
				return err
			}
			time.Sleep(100 * time.Millisecond)
		}
	}
	return nil
}

// newBenchCommand gives local its share of the accounts and the load. The first generator also reads the log.
func newBenchCommand(ctx context.Context, o *options, hosts []host, local host, args ...string) *exec.Cmd {
	generators := slices.DeleteFunc(slices.Clone(hosts), func(candidate host) bool { return !candidate.hasRole(roleGenerator) })
	index := slices.IndexFunc(generators, func(candidate host) bool { return candidate.Name == local.Name })
	sharedArgs := []string{
		"bench", "--json", "--cluster", filepath.Join(o.directory, "cluster", "clients", "admin", "cluster.json"), "--workload", o.workload,
		fmt.Sprint("--namespace=", o.workload, index), "--shared-merchant=shop-" + o.workload, fmt.Sprint("--accounts=", o.accountCount/len(generators)),
		fmt.Sprintf("--rate=%f", o.rate/float64(len(generators))), fmt.Sprint("--log-readers=", index == 0), "--balance-sample=20000", "--evidence-sample=5000",
	}
	if o.workload == "bank" {
		sharedArgs = append(sharedArgs, fmt.Sprint("--aged-accounts=", o.agedAccountCount/len(generators)))
	}
	command := exec.CommandContext(ctx, filepath.Join(o.directory, "kalden"), append(sharedArgs, args...)...)
	command.Stderr = os.Stderr
	return command
}

func prepareAccounts(ctx context.Context, o *options, hosts []host, local host, benchArgs []string) error {
	if !local.hasRole(roleGenerator) {
		return nil
	}
	return newBenchCommand(ctx, o, hosts, local, append(benchArgs, "--prepare-only")...).Run()
}
