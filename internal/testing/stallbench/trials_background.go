package stallbench

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/kalden/kalden/internal/testing/faults"
)

const (
	// normalTime is the length of the window without background work that precedes a trial.
	normalTime = 6 * time.Second
	// leaderReturnTime after a node has caught up, placement has given it leaders again.
	leaderReturnTime = 10 * time.Second
)

// compareWithNormal precedes runTrial by a window in which only the load runs.
func compareWithNormal(runTrial func(*session) (trial, error)) func(*session) (trial, error) {
	return func(s *session) (trial, error) {
		normal, _ := s.recordWindow(normalTime, func() error { return nil })
		result, err := runTrial(s)
		result.normal = normal
		return result, err
	}
}

// runCommand runs the kalden command with arguments to its end. An empty argument stands for a new directory.
func runCommand(arguments ...string) func(*session) (trial, error) {
	return func(s *session) (result trial, err error) {
		ctx, cancel := context.WithTimeout(s.ctx, waitTimeout)
		defer cancel()
		result.faulted, err = s.recordWindow(0, func() error { return s.executeCommand(ctx, arguments) })
		result.metrics = Metrics{"command_ms": result.faulted.end - result.faulted.start}
		return result, err
	}
}

func (s *session) executeCommand(ctx context.Context, arguments []string) error {
	directory := filepath.Join(filepath.Dir(s.cluster.GetClusterFile()), "output")
	command := exec.CommandContext(ctx, s.options.Binary, "--cluster="+s.cluster.GetClusterFile())
	for _, argument := range arguments {
		if argument == "" {
			argument = directory
		}
		command.Args = append(command.Args, argument)
	}
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("command=%v: %w: %s", command.Args, err, output)
	}
	return nil
}

// observeLoad shows how much two windows without background work differ.
func observeLoad(s *session) (result trial, err error) {
	result.faulted, err = s.recordWindow(normalTime, func() error { return nil })
	return result, err
}

// returnNode kills the tail's leader for outageTime, and measures from its restart until it has caught up or been rebuilt.
func returnNode(isDiskEmpty bool) func(*session) (trial, error) {
	return func(s *session) (trial, error) {
		_, leader, err := s.findLeader(selectTail)
		if err != nil {
			return trial{}, err
		}
		_, faultErr := s.recordWindow(outageTime, func() error { return s.injectFault((*faults.Injector).KillProcesses, leader.Name) })
		if isDiskEmpty {
			s.target.CallInjector(func(injector *faults.Injector) { injector.EraseDisk(leader.Name) })
		}
		result, err := s.measureRepair(s.endFaults)
		result.returned, _ = s.recordWindow(leaderReturnTime, func() error { return nil })
		return result, errors.Join(faultErr, err)
	}
}
