package devcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/kalden/kalden/internal/server/config"
)

// stopTimeout is the time that a process gets between SIGTERM and SIGKILL.
const stopTimeout = 10 * time.Second

// Process is a node, gateway or command of a local cluster. Its methods are safe for concurrent use.
type Process struct {
	Name string
	// Rack, DataDirectory and MonitoringAddress are empty for a gateway.
	Rack, DataDirectory, MonitoringAddress string

	Address string
	Command []string
	LogFile string

	onExit func(*Process, error)
	// timerSlack is how late the kernel may end the process's sleeps. Zero keeps the default.
	timerSlack time.Duration

	mutex   sync.Mutex
	current *execution
}

// execution is one run of a Process.
type execution struct {
	process *os.Process
	// exited is closed once the process has been reaped.
	exited chan struct{}
	// exitErr is valid once exited is closed.
	exitErr error
	// isExitExpected is guarded by Process.mutex.
	isExitExpected bool
}

func (e *execution) isRunning() bool {
	select {
	case <-e.exited:
		return false
	default:
		return true
	}
}

// Start runs the process, which must not be running. It does not wait for it to serve.
func (p *Process) Start() error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current != nil && p.current.isRunning() {
		return fmt.Errorf("start %s: pid=%d is still running", p.Name, p.current.process.Pid)
	}
	logFile, err := os.OpenFile(p.LogFile, os.O_CREATE|os.O_WRONLY|os.O_APPEND, config.PublicMode)
	if err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	defer logFile.Close()
	command := exec.Command(p.Command[0], p.Command[1:]...)
	// A node must not leave a second anchor in the user's home directory.
	command.Env = append(os.Environ(), "XDG_STATE_HOME="+filepath.Dir(p.LogFile))
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, getProcessAttributes()
	if err := startCommand(command, p.timerSlack); err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	started := &execution{process: command.Process, exited: make(chan struct{})}
	p.current = started
	go func() {
		started.exitErr = command.Wait()
		p.mutex.Lock()
		isExpected := started.isExitExpected
		p.mutex.Unlock()
		if !isExpected && p.onExit != nil {
			p.onExit(p, fmt.Errorf("%s (pid %d) ended with %s; log: %s", p.Name, started.process.Pid, command.ProcessState, p.LogFile))
		}
		close(started.exited)
	}()
	return nil
}

// GetPID returns the process ID of the latest run, or zero before the first.
func (p *Process) GetPID() int {
	if current := p.getExecution(false); current != nil {
		return current.process.Pid
	}
	return 0
}

// IsRunning reports whether the process exists. A paused process does.
func (p *Process) IsRunning() bool {
	current := p.getExecution(false)
	return current != nil && current.isRunning()
}

// HasSucceeded reports whether the latest run has ended with status 0.
func (p *Process) HasSucceeded() bool {
	current := p.getExecution(false)
	return current != nil && !current.isRunning() && current.exitErr == nil
}

// Run starts the process, and fails unless it exits with status 0. It kills it when ctx ends.
func (p *Process) Run(ctx context.Context) error {
	if err := p.Start(); err != nil {
		return err
	}
	defer context.AfterFunc(ctx, p.Kill)()
	current := p.getExecution(false)
	if <-current.exited; current.exitErr != nil {
		return fmt.Errorf("%s: %w; %s ends with:\n%s", p.Name, current.exitErr, p.LogFile, p.ReadLogTail(logTailLength))
	}
	return nil
}

// Kill sends SIGKILL, if the process is running, and waits for it to exit.
func (p *Process) Kill() { p.stopWithSignal(syscall.SIGKILL) }

// Stop sends SIGTERM, if the process is running, and waits for it to exit. After a timeout it kills it.
func (p *Process) Stop() { p.stopWithSignal(syscall.SIGTERM) }

// Restart kills the process, if it is running, and starts it again.
func (p *Process) Restart() error {
	p.Kill()
	return p.Start()
}

// Pause sends SIGSTOP.
func (p *Process) Pause() error { return p.sendSignal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (p *Process) Resume() error { return p.sendSignal(syscall.SIGCONT) }

// EraseData empties the data directory of a node that is not running.
func (p *Process) EraseData() error {
	if p.DataDirectory == "" || p.IsRunning() {
		return fmt.Errorf("erase the data of %s: it must be a stopped node", p.Name)
	}
	return errors.Join(os.RemoveAll(p.DataDirectory), os.Mkdir(p.DataDirectory, config.DirectoryMode))
}

// ReadLogTail returns the last lineCount lines of the log, or the reason why it is unreadable.
func (p *Process) ReadLogTail(lineCount int) string {
	content, err := os.ReadFile(p.LogFile)
	if err != nil {
		return err.Error()
	}
	lines := bytes.Split(bytes.TrimSpace(content), []byte("\n"))
	return string(bytes.Join(lines[max(0, len(lines)-lineCount):], []byte("\n")))
}

// isExpectedToRun reports whether the process has been started and not been told to end since.
func (p *Process) isExpectedToRun() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.current != nil && !p.current.isExitExpected
}

func (p *Process) getExecution(expectExit bool) *execution {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.current != nil && expectExit {
		p.current.isExitExpected = true
	}
	return p.current
}

func (p *Process) sendSignal(signal syscall.Signal) error {
	current := p.getExecution(false)
	if current == nil {
		return fmt.Errorf("send signal %q to %s: it has not been started", signal, p.Name)
	}
	if err := current.process.Signal(signal); err != nil {
		return fmt.Errorf("send signal %q to %s: %w", signal, p.Name, err)
	}
	return nil
}

func (p *Process) stopWithSignal(signal syscall.Signal) {
	current := p.getExecution(true)
	if current == nil {
		return
	}
	// Signalling a child fails only if it has already exited. SIGCONT lets a paused one handle SIGTERM.
	_ = current.process.Signal(signal)
	_ = current.process.Signal(syscall.SIGCONT)
	defer time.AfterFunc(stopTimeout, func() { _ = current.process.Kill() }).Stop()
	<-current.exited
}
