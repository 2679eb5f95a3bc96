// What both steps need from the runner and from the `ramvol` command.
'use strict';

const {spawnSync} = require('node:child_process');
const {randomUUID} = require('node:crypto');
const {appendFileSync} = require('node:fs');

function getInput(name) {
  return (process.env[`INPUT_${name.toUpperCase()}`] ?? '').trim();
}

function getChoice(name, choices) {
  const value = getInput(name);
  if (!choices.includes(value)) {
    throw new Error(`input ${name}="${value}" is not one of ${choices.join(', ')}`);
  }
  return value;
}

// `fileVariable` is GITHUB_OUTPUT, GITHUB_STATE or GITHUB_ENV.
function storeValue(fileVariable, name, value) {
  const delimiter = randomUUID();
  appendFileSync(process.env[fileVariable], `${name}<<${delimiter}\n${value}\n${delimiter}\n`);
}

// `level` is warning or error.
function printAnnotation(level, message) {
  console.log(`::${level} title=ramvol::${message.replace(/[%\r\n]/g, encodeURIComponent)}`);
}

// Returns the command's JSON, or null, and its error message, or null. Prints its warnings.
function runRamvol(command, ...options) {
  const result = spawnSync('ramvol', [command, '--json', ...options],
      {encoding: 'utf8', stdio: ['ignore', 'pipe', 'pipe']});
  if (result.error) {
    throw new Error(`cannot run ramvol, which must be on the runner's PATH: ${result.error.code}`);
  }
  const warningPrefix = 'warning: ';
  const errorLines = [];
  for (const line of result.stderr.split('\n').filter(Boolean)) {
    if (line.startsWith(warningPrefix)) {
      printAnnotation('warning', line.slice(warningPrefix.length));
    } else {
      errorLines.push(line);
    }
  }
  const error = errorLines.join('\n') || `ramvol ended with ${result.signal ?? result.status}`;
  return {report: JSON.parse(result.stdout || 'null'), error: result.status === 0 ? null : error};
}

// A cancellation signals only this process. The step still ends by itself, because otherwise it
// could leave a mount of which the post step does not know.
function runStep(step) {
  for (const signal of ['SIGINT', 'SIGTERM']) {
    process.on(signal, () => {});
  }
  try {
    step();
  } catch (error) {
    printAnnotation('error', error.message);
    process.exitCode = 1;
  }
}

module.exports = {getChoice, getInput, printAnnotation, runRamvol, runStep, storeValue};
