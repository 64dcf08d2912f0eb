package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// mutationVariable is the environment variable that names the active mutation of a test binary.
const mutationVariable = "KALDEN_MUTATION"

// overlay maps the path of a source file to the content that the compiler reads instead.
type overlay map[string]string

// findSource returns the file that holds the original text.
func (m mutation) findSource() (path, source string, err error) {
	paths, err := filepath.Glob(filepath.Join(m.directory, "*.go"))
	matchCount := 0
	for _, candidate := range paths {
		content, readErr := os.ReadFile(candidate)
		err = errors.Join(err, readErr)
		if count := strings.Count(string(content), m.original); count > 0 && !strings.HasSuffix(candidate, "_test.go") {
			path, source, matchCount = candidate, string(content), matchCount+count
		}
	}
	if err == nil && matchCount != 1 {
		err = fmt.Errorf("original=%q occurs %d times in directory=%s, expected once", m.original, matchCount, m.directory)
	}
	return path, source, err
}

// newSwitchedOverlay puts all bugs into one build, in which mutationVariable activates at most one. Each function
// with a bug starts with a branch that runs a mutated copy of its body.
func newSwitchedOverlay(bugs []mutation) (overlay, error) {
	files := overlay{}
	branches := map[string]map[int]string{} // by path, and by offset in the original file
	var failures []error
	for _, bug := range bugs {
		path, source, err := bug.findSource()
		var file *ast.File
		if err == nil {
			file, err = parser.ParseFile(token.NewFileSet(), path, source, parser.SkipObjectResolution)
		}
		offset, branch := 0, ""
		if err == nil {
			offset, branch, err = bug.formatBranch(file, filepath.Base(path), source)
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("mutation %s: %w", bug.name, err))
			continue
		}
		if branches[path] == nil {
			files[path], branches[path] = source, map[int]string{}
		}
		branches[path][offset] += branch
		files[filepath.Join(bug.directory, "active_mutation.go")] = fmt.Sprintf(
			"package %s\nimport \"os\"\nvar activeMutation = os.Getenv(%q)\n", file.Name, mutationVariable)
	}
	for path, insertions := range branches {
		for _, offset := range slices.Backward(slices.Sorted(maps.Keys(insertions))) {
			files[path] = files[path][:offset] + insertions[offset] + files[path][offset:]
		}
	}
	return files, errors.Join(failures...)
}

// formatBranch returns the branch of m, and the offset in source of the function body that it must start.
// Line directives make compiler errors and stack traces name the mutation, and keep all other line numbers.
func (m mutation) formatBranch(file *ast.File, fileName, source string) (offset int, branch string, err error) {
	getOffset := func(position token.Pos) int { return int(position - file.FileStart) }
	originalOffset := strings.Index(source, m.original)
	for _, declaration := range file.Decls {
		function, isFunction := declaration.(*ast.FuncDecl)
		if !isFunction || function.Body == nil {
			continue
		}
		start, end := getOffset(function.Body.Lbrace)+1, getOffset(function.Body.Rbrace)
		if originalOffset < start || originalOffset+len(m.original) > end {
			continue
		}
		// The copy captures the parameters, and declares its own results.
		body := strings.Replace(source[start:end], m.original, m.replacement, 1)
		call := "func() {" + body + "}(); return"
		if results := function.Type.Results; results != nil {
			call = "return func() " + source[getOffset(results.Pos()):getOffset(results.End())] + " {" + body + "}()"
		}
		line := 1 + strings.Count(source[:start], "\n")
		return start, fmt.Sprintf("/*line mutation_%s:%d*/ if activeMutation == %q { %s }; /*line %s:%d*/",
			m.name, line, m.name, call, fileName, line), nil
	}
	return 0, "", fmt.Errorf("original=%q is not inside one function body of file=%s", m.original, fileName)
}

// newUnconditionalOverlay applies all changes at once.
func newUnconditionalOverlay(changes []mutation) (overlay, error) {
	files := overlay{}
	for _, change := range changes {
		path, source, err := change.findSource()
		if err != nil {
			return nil, err
		}
		if changedSource, isChanged := files[path]; isChanged {
			source = changedSource
		}
		files[path] = strings.Replace(source, change.original, change.replacement, 1)
	}
	return files, nil
}

// runGo runs a subcommand of go with the overlay, which it writes to temporaryDirectory.
func (o overlay) runGo(ctx context.Context, temporaryDirectory, subcommand string, arguments ...string) error {
	directory, err := os.MkdirTemp(temporaryDirectory, "overlay-")
	if err != nil {
		return err
	}
	replacedPaths := map[string]string{}
	for path, content := range o {
		replacedPaths[path] = filepath.Join(directory, strings.ReplaceAll(path, "/", "_"))
		err = errors.Join(err, os.WriteFile(replacedPaths[path], []byte(content), 0o600))
	}
	manifest, marshalErr := json.Marshal(map[string]map[string]string{"Replace": replacedPaths})
	manifestPath := filepath.Join(directory, "overlay.json")
	if err := errors.Join(err, marshalErr, os.WriteFile(manifestPath, manifest, 0o600)); err != nil {
		return err
	}
	command := exec.CommandContext(ctx, "go", append([]string{subcommand, "-overlay", manifestPath}, arguments...)...)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("go %s: %w\n%s", subcommand, err, output)
	}
	return nil
}

// buildTest writes the test binary of packageDirectory to a new file in temporaryDirectory, and returns its path.
func (o overlay) buildTest(ctx context.Context, temporaryDirectory, packageDirectory string) (string, error) {
	directory, err := os.MkdirTemp(temporaryDirectory, "binary-")
	if err != nil {
		return "", err
	}
	binary := filepath.Join(directory, filepath.Base(packageDirectory)+".test")
	return binary, o.runGo(ctx, temporaryDirectory, "test", "-c", "-vet=off", "-ldflags=-s -w", "-o", binary, "./"+packageDirectory)
}
