package config

import (
	"errors"
	"io/fs"
	"path/filepath"
)

// ServerGenerationFileName is beside the configuration file of a process. It is no field of that file, because an earlier
// release refuses unknown fields, and a server can be replaced before an upgrade has ended.
const ServerGenerationFileName = "server-generation.json"

type serverGenerationFile struct {
	Version          int    `json:"version"`
	ServerGeneration uint64 `json:"server_generation"`
}

// ReadServerGeneration returns zero if directory has no ServerGenerationFileName.
func ReadServerGeneration(directory string) (uint64, error) {
	var file serverGenerationFile
	if err := ReadJSON(filepath.Join(directory, ServerGenerationFileName), &file); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	return file.ServerGeneration, nil
}

// WriteServerGeneration durably replaces the ServerGenerationFileName of directory.
func WriteServerGeneration(directory string, generation uint64) error {
	return WriteJSON(filepath.Join(directory, ServerGenerationFileName), serverGenerationFile{FormatVersion, generation}, PublicMode)
}
