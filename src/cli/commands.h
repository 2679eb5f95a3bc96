// Each function adds the commands of one source file.
#pragma once

namespace ramvol {

class CommandLine;

}  // namespace ramvol
