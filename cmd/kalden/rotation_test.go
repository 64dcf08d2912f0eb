package main

import (
	"github.com/kalden/kalden/internal/operations/devcluster"
)

func getConfigFile(process *devcluster.Process) string {
	return process.Command[len(process.Command)-1]
}
