# shellcheck shell=bash
# Completes the commands and options of ramvol and ramvol-anchor from their --help, and otherwise
# file names. In zsh, run `autoload bashcompinit && bashcompinit` and source this file.

_ramvol_list_commands() {
  "$@" --help 2>/dev/null | sed -n '/^Subcommands:/,/^$/s/^  \([a-z][a-z-]*\).*/\1/p'
}

_ramvol_complete_word() {
  local command=("${COMP_WORDS[0]}") current=${COMP_WORDS[COMP_CWORD]} word candidates
  COMPREPLY=()
  candidates=$(_ramvol_list_commands "${command[@]}")
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    if [[ $word == -- ]]; then
      return
    elif [[ -n $word ]] && grep -qxF -e "$word" <<<"$candidates"; then
      command+=("$word")
      candidates=$(_ramvol_list_commands "${command[@]}")
    fi
  done
  if [[ $current == -* ]]; then
    candidates=$("${command[@]}" --help 2>/dev/null | sed -n 's/^  \(-.,\)\?\(--[a-z-]*\).*/\2/p')
  fi
  # shellcheck disable=SC2207  # The candidates contain no spaces, and zsh has no mapfile.
  COMPREPLY=($(compgen -W "$candidates" -- "$current"))
}

complete -o default -F _ramvol_complete_word ramvol ramvol-anchor
